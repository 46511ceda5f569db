// Wrappers of DPDK's inline functions, and of the calls whose structures change between releases.
// The assertions check the layouts and constants that ffi.rs declares.

#include <rte_config.h>

#include <rte_errno.h>
#include <rte_ethdev.h>
#include <rte_flow.h>

#define CHECK(condition) _Static_assert(condition, #condition)
#define CHECK_OFFSET(type, field, offset) CHECK(offsetof(struct type, field) == offset)

CHECK(sizeof(struct rte_mbuf) == 128);
CHECK_OFFSET(rte_mbuf, buf_addr, 0);
CHECK_OFFSET(rte_mbuf, data_off, 16);
CHECK_OFFSET(rte_mbuf, nb_segs, 20);
CHECK_OFFSET(rte_mbuf, ol_flags, 24);
CHECK_OFFSET(rte_mbuf, pkt_len, 36);
CHECK_OFFSET(rte_mbuf, data_len, 40);
CHECK_OFFSET(rte_mbuf, tx_offload, 72);
CHECK_OFFSET(rte_mempool, pool_config, 40);
CHECK(sizeof(struct rte_mempool_ops) == 128);
CHECK_OFFSET(rte_mempool_ops, alloc, 32);
CHECK_OFFSET(rte_mempool_ops, populate, 80);
CHECK(sizeof(struct rte_pktmbuf_pool_private) == 8);
CHECK(RTE_PKTMBUF_HEADROOM == 128);
CHECK(RTE_MBUF_L3_LEN_OFS == 7 && RTE_MBUF_L4_LEN_OFS == 16 && RTE_MBUF_TSO_SEGSZ_OFS == 24);
CHECK(RTE_MBUF_F_RX_L4_CKSUM_GOOD == 1ULL << 8);
CHECK(RTE_MBUF_F_TX_TCP_SEG == 1ULL << 50 && RTE_MBUF_F_TX_TCP_CKSUM == 1ULL << 52);
CHECK(RTE_MBUF_F_TX_IP_CKSUM == 1ULL << 54);
CHECK(RTE_MBUF_F_TX_IPV4 == 1ULL << 55 && RTE_MBUF_F_TX_IPV6 == 1ULL << 56);
CHECK(RTE_ETH_RX_OFFLOAD_IPV4_CKSUM == 2 && RTE_ETH_TX_OFFLOAD_IPV4_CKSUM == 2);
CHECK(RTE_ETH_RX_OFFLOAD_TCP_CKSUM == 8 && RTE_ETH_TX_OFFLOAD_TCP_CKSUM == 8);
CHECK(RTE_ETH_TX_OFFLOAD_TCP_TSO == 32);
CHECK((RTE_ETH_RSS_NONFRAG_IPV4_TCP | RTE_ETH_RSS_NONFRAG_IPV6_TCP) == 0x410);

struct tframe_features {
    uint64_t receive_offloads;
    uint64_t transmit_offloads;
    uint64_t rss_types;
    uint16_t queue_count;
};

struct tframe_port_info {
    struct tframe_features features;
    const char *driver_name;
    struct rte_device *device;
};

int tframe_get_errno(void) { return rte_errno; }

void tframe_log_to_stderr(void) { rte_openlog_stream(stderr); }

int tframe_get_port_info(uint16_t port, struct tframe_port_info *result) {
    struct rte_eth_dev_info info = {0};
    int status = rte_eth_dev_info_get(port, &info);
    *result = (struct tframe_port_info){
        {info.rx_offload_capa, info.tx_offload_capa, info.flow_type_rss_offloads,
         RTE_MIN(info.max_rx_queues, info.max_tx_queues)},
        info.driver_name,
        info.device,
    };
    return status;
}

int tframe_configure_port(uint16_t port, const struct tframe_features *features, uint32_t mtu,
                          bool has_interrupts) {
    struct rte_eth_dev_info info = {0};
    int status = rte_eth_dev_info_get(port, &info);
    if (status != 0) return status;
    struct rte_eth_conf config = {
        .rxmode.mq_mode = features->rss_types ? RTE_ETH_MQ_RX_RSS : RTE_ETH_MQ_RX_NONE,
        .rxmode.mtu = mtu,
        .rxmode.offloads = features->receive_offloads,
        .txmode.offloads = features->transmit_offloads,
        .rx_adv_conf.rss_conf.rss_hf = features->rss_types,
        .intr_conf.rxq = has_interrupts,
        // mlx5 reports a fatal error only as a removal, and only on request.
        .intr_conf.rmv = !!(*info.dev_flags & RTE_ETH_DEV_INTR_RMV),
    };
    return rte_eth_dev_configure(port, features->queue_count, features->queue_count, &config);
}

// Returns 0 while the link is down, and UINT32_MAX if its rate is unknown.
uint32_t tframe_get_link_mbps(uint16_t port) {
    struct rte_eth_link link;
    if (rte_eth_link_get_nowait(port, &link) != 0) return UINT32_MAX;
    if (!link.link_status) return 0;
    return link.link_speed ? link.link_speed : UINT32_MAX;
}

typedef void reset_handler(uint16_t port, bool is_recovering);

static int forward_event(uint16_t port, enum rte_eth_event_type event, void *handler,
                         void *result __rte_unused) {
    ((reset_handler *)handler)(port, event == RTE_ETH_EVENT_ERR_RECOVERING);
    return 0;
}

// Registering the same handler again has no effect.
void tframe_watch_resets(uint16_t port, reset_handler *handler) {
    enum rte_eth_event_type events[] = {RTE_ETH_EVENT_INTR_RESET, RTE_ETH_EVENT_ERR_RECOVERING,
                                        RTE_ETH_EVENT_RECOVERY_SUCCESS, RTE_ETH_EVENT_RECOVERY_FAILED,
                                        RTE_ETH_EVENT_INTR_RMV};
    for (size_t index = 0; index < RTE_DIM(events); index++)
        rte_eth_dev_callback_register(port, events[index], forward_event, handler);
}

uint16_t tframe_receive_burst(uint16_t port, uint16_t queue, struct rte_mbuf **mbufs, uint16_t count) {
    return rte_eth_rx_burst(port, queue, mbufs, count);
}

uint16_t tframe_prepare_burst(uint16_t port, uint16_t queue, struct rte_mbuf **mbufs, uint16_t count) {
    return rte_eth_tx_prepare(port, queue, mbufs, count);
}

uint16_t tframe_transmit_burst(uint16_t port, uint16_t queue, struct rte_mbuf **mbufs, uint16_t count) {
    return rte_eth_tx_burst(port, queue, mbufs, count);
}

void tframe_free_mbuf(struct rte_mbuf *mbuf) { rte_pktmbuf_free(mbuf); }

uint64_t tframe_count_missed_packets(uint16_t port) {
    struct rte_eth_stats stats;
    return rte_eth_stats_get(port, &stats) == 0 ? stats.imissed + stats.ierrors : 0;
}

// An IPv4 address is in the first four bytes. The ports are in the host's byte order.
struct tframe_flow_match {
    uint8_t source[16];
    uint8_t destination[16];
    uint16_t source_port;
    uint16_t destination_port;
    bool is_ipv6;
};

// Creates the rule if `rule` is not NULL, and otherwise validates it. An exact match of both
// addresses and both ports is the pattern that most drivers accept.
static int submit_rule(uint16_t port, const struct tframe_flow_match *match, uint16_t queue,
                       struct rte_flow **rule) {
    struct rte_flow_item_ipv4 ipv4 = {0}, ipv4_mask = {0};
    struct rte_flow_item_ipv6 ipv6 = {0}, ipv6_mask = {0};
    memcpy(&ipv4.hdr.src_addr, match->source, 4);
    memcpy(&ipv4.hdr.dst_addr, match->destination, 4);
    ipv4_mask.hdr.src_addr = ipv4_mask.hdr.dst_addr = UINT32_MAX;
    memcpy(&ipv6.hdr.src_addr, match->source, 16);
    memcpy(&ipv6.hdr.dst_addr, match->destination, 16);
    memset(&ipv6_mask.hdr.src_addr, 0xff, 16);
    memset(&ipv6_mask.hdr.dst_addr, 0xff, 16);
    struct rte_flow_item_tcp tcp = {.hdr.src_port = rte_cpu_to_be_16(match->source_port),
                                    .hdr.dst_port = rte_cpu_to_be_16(match->destination_port)};
    struct rte_flow_item_tcp tcp_mask = {.hdr.src_port = UINT16_MAX, .hdr.dst_port = UINT16_MAX};
    struct rte_flow_item pattern[] = {
        {.type = RTE_FLOW_ITEM_TYPE_ETH},
        {.type = RTE_FLOW_ITEM_TYPE_IPV4, .spec = &ipv4, .mask = &ipv4_mask},
        {.type = RTE_FLOW_ITEM_TYPE_TCP, .spec = &tcp, .mask = &tcp_mask},
        {.type = RTE_FLOW_ITEM_TYPE_END},
    };
    if (match->is_ipv6)
        pattern[1] = (struct rte_flow_item){.type = RTE_FLOW_ITEM_TYPE_IPV6, .spec = &ipv6, .mask = &ipv6_mask};
    struct rte_flow_action_queue target = {.index = queue};
    struct rte_flow_action actions[] = {{.type = RTE_FLOW_ACTION_TYPE_QUEUE, .conf = &target},
                                        {.type = RTE_FLOW_ACTION_TYPE_END}};
    struct rte_flow_attr attributes = {.ingress = 1};
    struct rte_flow_error error;
    if (!rule) return rte_flow_validate(port, &attributes, pattern, actions, &error);
    *rule = rte_flow_create(port, &attributes, pattern, actions, &error);
    return 0;
}

int tframe_validate_rule(uint16_t port, const struct tframe_flow_match *match, uint16_t queue) {
    return submit_rule(port, match, queue, NULL);
}

struct rte_flow *tframe_create_rule(uint16_t port, const struct tframe_flow_match *match, uint16_t queue) {
    struct rte_flow *rule;
    submit_rule(port, match, queue, &rule);
    return rule;
}

void tframe_destroy_rule(uint16_t port, struct rte_flow *rule) {
    struct rte_flow_error error;
    rte_flow_destroy(port, rule, &error);
}
