use tframe_fabric::{Network, NetworkConfig};

fn load(text: &str, host_count: usize) -> Result<Network, String> {
    let network =
        NetworkConfig::from_toml(text).and_then(|config| Network::new(config, host_count));
    network.map_err(|error| error.to_string())
}

#[test]
fn errors_name_the_key_and_the_fix() {
    for (text, expected) in [
        (
            "link_gpbs = 10",
            "unknown field `link_gpbs`, expected one of `link_gbps`",
        ),
        (
            "[switch]\nkind = 'wfq'",
            "unknown variant `wfq`, expected `fifo` or `priority`",
        ),
        ("\nmtu = '1500'", "line 2"),
        (
            "link_gbps = 0",
            "link_gbps is 0; set it to a value from 0.001 to 1600",
        ),
        ("link_gbps = nan", "link_gbps is NaN"),
        ("rack_size = 0", "rack_size is 0"),
        ("nic.rss_queues = 0", "nic.rss_queues is 0"),
        (
            "faults.loss = 2",
            "faults.loss is 2; set it to a value from 0 to 1",
        ),
        (
            "inside_hosts = 5",
            "inside_hosts is 5; set it to a value from 0 to 4",
        ),
        (
            "load_balancer.backends = [0, 4]",
            "load_balancer.backends[1] is 4",
        ),
        (
            "faults.partitions = [{ peers = [1] }]",
            "faults.partitions[0] selects no host",
        ),
        (
            "faults.partitions = [{ racks = [1] }]",
            "faults.partitions[0].racks[0] is 1",
        ),
        (
            "changes = [{ at_ms = -1, change = 'rebind_nat' }]",
            "changes[0].at_ms is -1",
        ),
        (
            "changes = [{ at_ms = 1, change.firewall.normalizer.mss_clamp = 1 }]",
            "changes[0].change.firewall.normalizer.mss_clamp is 1",
        ),
    ] {
        let message = load(text, 4).unwrap_err();
        assert!(message.contains(expected), "{text}: {message}");
    }
    assert!(load("", 0).unwrap_err().contains("the host count is 0"));
}

#[test]
fn errors_do_not_repeat_control_characters() {
    assert!(!load("\u{1b}[2J = 1", 4).unwrap_err().contains('\u{1b}'));
}

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    let network = load("\u{feff}link_gbps = 10\r\n[nic]\r\nrss_queues = 4\r\n", 4).unwrap();
    assert_eq!(
        (
            network.get_config().link_gbps,
            network.get_config().nic.rss_queues
        ),
        (10.0, 4)
    );
}

#[test]
fn manual_shows_the_defaults_and_valid_examples() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/emulator.md");
    let manual = std::fs::read_to_string(path).unwrap();
    let examples: Vec<_> = manual
        .split("```toml")
        .skip(1)
        .filter_map(|rest| rest.split("```").next())
        .collect();
    assert_eq!(
        NetworkConfig::from_toml(examples[0]).unwrap(),
        NetworkConfig::default()
    );
    for example in examples {
        load(example, 128).unwrap();
    }
}
