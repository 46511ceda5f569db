//! The spread of many peers over one server's cores.

use anyhow::Result;
use fastrand::Rng;
use tframe_fabric::{NetworkConfig, RssFields, RssKey};

use super::{Case, Figure, ScenarioOptions, create_row};
use crate::sim::MILLISECOND;
use crate::workload::TraceRow;

pub(super) fn create_cases(options: &ScenarioOptions) -> Result<Vec<Case>> {
    use RssFields::{Addresses, AddressesAndPorts};
    use RssKey::{Microsoft, Symmetric};
    let peer_count: u32 = options.choose_scale(100, 1000);
    // The engines compare their loads about every 20,000 calls, and the warm-up is half of the run.
    let duration_ns = options.choose_scale(90, 200) * MILLISECOND;
    let cases = [
        ("microsoft-key", Microsoft, AddressesAndPorts, false, false),
        ("symmetric-key", Symmetric, AddressesAndPorts, false, false),
        ("addresses-only", Microsoft, Addresses, false, false),
        ("one-nat-address", Microsoft, AddressesAndPorts, true, false),
        ("one-queue-forwarded", Microsoft, Addresses, true, false),
        ("one-queue-steered", Microsoft, Addresses, true, false),
        ("skewed-peers", Microsoft, AddressesAndPorts, false, true),
    ];
    let create_case = |(name, key, fields, is_behind_nat, is_skewed): (&str, _, _, bool, bool)| {
        let mut network = NetworkConfig {
            inside_hosts: Some(if is_behind_nat {
                peer_count as usize
            } else {
                0
            }),
            ..NetworkConfig::default()
        };
        (network.nic.rss_key, network.nic.rss_fields) = (key, fields);
        if name == "one-queue-forwarded" {
            network.nic.flow_rules = 0;
        }
        let mut rng = Rng::with_seed(options.seed);
        let gap_ns = options.choose_scale(1000, if is_skewed { 300 } else { 500 });
        let rows = (0..duration_ns).step_by(gap_ns).map(|time_ns| {
            let peer = match is_skewed {
                true => f64::from(peer_count + 1).powf(rng.f64()) as u32 - 1,
                false => rng.u32(..peer_count),
            };
            TraceRow {
                reply_bytes: rng.u32(200..=1000),
                ..create_row(time_ns, peer, peer_count, rng.u32(200..=1000))
            }
        });
        let mut simulation = options.create_replay(network, peer_count + 1, rows.collect())?;
        simulation.is_cold = true;
        simulation.options.steering |= name == "one-queue-steered";
        // The core that receives every packet cannot come down to the mean without steering.
        let is_uneven = is_skewed || name == "one-queue-forwarded";
        // At 2 million packets a second, that core fills its spare time with passes of one packet each.
        let has_pass_per_packet = name == "one-queue-forwarded" && !options.small;
        simulation.window.start_ns = duration_ns / 2;
        simulation.observed = peer_count..peer_count + 1;
        Ok(Case::new(name, simulation, move |report| {
            let spread = Figure::new(
                "busiest core over the mean",
                report.common.core_load_max_over_mean,
            );
            let utilization = Figure::new(
                "utilization of the busiest core",
                report.max_core_utilization,
            );
            let work_share = Figure::new(
                "the same without the cost of passes",
                report.max_core_work_share,
            );
            vec![
                Figure::require_all_delivered(report),
                if is_uneven {
                    spread
                } else {
                    spread.require_max(1.2)
                },
                if has_pass_per_packet {
                    utilization
                } else {
                    utilization.require_max(0.95)
                },
                if has_pass_per_packet {
                    work_share.require_max(0.9)
                } else {
                    work_share
                },
                Figure::from_short_p99(report),
                Figure::from_counter(report, "peers_moved"),
                Figure::from_counter(report, "packets_forwarded"),
            ]
        }))
    };
    cases.into_iter().map(create_case).collect()
}
