//! `tframe bench` and `tframe demo` as a user runs them. No test asserts a latency.

use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde_json::Value;

/// A rate and a duration that two busy cores sustain.
const SMALL_RUN: &str = "--link-gbps 0.1 --duration-ms 400";

/// Runs take turns, on two cores, where hosts and emulator sleep. With more cores they would
/// poll, and on a busy machine each hop would then wait for a time slice.
fn lock_cores() -> MutexGuard<'static, ()> {
    lock_core_count(2)
}

fn lock_core_count(core_count: usize) -> MutexGuard<'static, ()> {
    static CORES: Mutex<()> = Mutex::new(());
    let mut cpus = CpuSet::new();
    let allowed_cpus = tframe_io::list_allowed_cpus().unwrap();
    allowed_cpus
        .into_iter()
        .take(core_count)
        .for_each(|cpu| cpus.set(cpu));
    sched_setaffinity(None, &cpus).unwrap();
    CORES.lock().unwrap_or_else(PoisonError::into_inner)
}

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tframe"));
    command.current_dir(directory);
    command.args(arguments.split_whitespace());
    command
}

fn run_tframe(directory: &Path, arguments: &str) -> Output {
    let _cores = lock_cores();
    create_command(directory, arguments).output().unwrap()
}

fn assert_all_delivered(messages: &Value) {
    assert!(messages["offered"].as_u64() > Some(0), "{messages}");
    assert_eq!(messages["delivered"], messages["offered"], "{messages}");
    for field in ["refused", "failed", "duplicated", "corrupted"] {
        assert_eq!(messages[field], 0, "{messages}");
    }
}

/// Returns the report of a run that delivered every message once and intact.
fn run_bench(directory: &Path, arguments: &str) -> Value {
    check_report(
        arguments,
        &run_tframe(directory, &format!("bench --json {arguments}")),
    )
}

fn check_report(arguments: &str, output: &Output) -> Value {
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{arguments}: {errors}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["mode"], "wall-clock");
    assert_all_delivered(&report["messages"]);
    report
}

#[test]
fn every_transport_crosses_the_firewall_and_the_nat() {
    for transport in ["framed", "tcp", "tcp-tuned", "quic"] {
        let report = run_bench(
            ".".as_ref(),
            &format!("{SMALL_RUN} --transport {transport}"),
        );
        assert_eq!(report["transport"], transport);
        assert!(report["firewall"]["peak_entries"].as_u64() >= Some(4));
        assert!(report["noise_floor_us"]["p99"].as_f64() > Some(0.0));
        assert!(report["emulator"]["packets"].as_u64() > Some(0));
    }
}

#[test]
fn ring_carries_framed_traffic_beside_kernel_bulk_traffic() {
    let arguments = "--link-gbps 0.1 --duration-ms 600 --attach ring --tcp-share 0.5 --cold";
    let report = run_bench(".".as_ref(), arguments);
    assert_eq!(report["attach"], "ring");
    assert_all_delivered(&report["bulk_tcp"]["messages"]);
}

#[test]
fn shards_together_keep_to_the_link_rate() {
    // Hosts 0 to 2 reach host 3 through three shards. The model never delivers early, so a lower
    // bound on the completion time holds on any machine.
    let directory = tempfile::tempdir().unwrap();
    let arguments = "--link-gbps 0.2 --workload incast --message-bytes 2000000 --attach ring \
                     --emulator-threads 3 --emulator-shards 3";
    let report = run_bench(directory.path(), arguments);
    let wire_time_us = 3.0 * 2e6 * 8.0 / 200.0;
    assert!(report["completion_us"].as_f64() > Some(wire_time_us));
}

#[test]
fn ring_hosts_fall_back_to_their_kernel_when_framing_is_blocked() {
    let directory = tempfile::tempdir().unwrap();
    let network = "[[firewall.rules]]\nmatches = \"framed\"\n";
    std::fs::write(directory.path().join("network.toml"), network).unwrap();
    let arguments = format!("{SMALL_RUN} --attach ring --network network.toml --cold");
    let report = run_bench(directory.path(), &arguments);
    assert!(report["emulator"]["drops"]["firewall_rule"].as_u64() > Some(0));
    assert!(report["fallback_sessions"].as_u64() >= Some(4));
}

#[test]
#[cfg(feature = "dpdk")]
fn dpdk_hosts_cross_the_middleboxes_framed_and_in_fallback() {
    let directory = tempfile::tempdir().unwrap();
    let report = run_bench(
        directory.path(),
        &format!("{SMALL_RUN} --attach vhost --cores 2"),
    );
    assert_eq!(report["attach"], "vhost");
    assert!(report["firewall"]["peak_entries"].as_u64() >= Some(4));
    assert_eq!(report["fallback_sessions"], 0);

    let network = "[[firewall.rules]]\nmatches = \"framed\"\n";
    std::fs::write(directory.path().join("network.toml"), network).unwrap();
    let arguments = format!("{SMALL_RUN} --attach vhost --network network.toml --cold");
    assert!(run_bench(directory.path(), &arguments)["fallback_sessions"].as_u64() >= Some(4));
}

#[cfg(feature = "dpdk")]
#[test]
fn rig_delivers_every_message_through_the_firewall_and_a_stall() {
    let arguments = format!("{SMALL_RUN} --peers 70 --attach vhost --stall-ms 20");
    let report = run_bench(".".as_ref(), &arguments);
    assert_eq!(report["hosts"], 71);
    assert!(report["firewall"]["peak_entries"].as_u64() >= Some(64));
    assert!(report["idle_latency_us"]["p50"].as_f64() > Some(10.0));
    let slices = report["slices"].as_array().unwrap().iter();
    let longest_pass_us = slices.map(|slice| slice["host"]["longest_pass_us"].as_u64());
    assert!(longest_pass_us.max().flatten() >= Some(20_000), "{report}");
}

#[cfg(feature = "dpdk")]
#[test]
fn rig_replays_only_the_rows_of_host_0() {
    let directory = tempfile::tempdir().unwrap();
    let trace = "time_ns,source,destination,request_bytes,reply_bytes\n\
                 0,0,1,0,0\n1000,3,0,1,7\n2000,1,0,700,300000\n3000,1,2,9,9\n9000,0,3,200000,5\n";
    std::fs::write(directory.path().join("trace.csv"), trace).unwrap();
    let arguments = "--peers 3 --attach vhost --link-gbps 1 --trace trace.csv";
    assert_eq!(
        run_bench(directory.path(), arguments)["messages"]["delivered"],
        7
    );
}

#[cfg(feature = "dpdk")]
#[test]
fn rig_host_submits_from_any_thread_and_from_tokio_tasks() {
    let _cores = lock_core_count(3);
    for option in ["--submit any", "--interface tokio"] {
        let arguments =
            format!("bench --json {SMALL_RUN} --peers 9 --attach vhost --cores 2 {option}");
        let output = create_command(".".as_ref(), &arguments).output().unwrap();
        if tframe_io::list_allowed_cpus().unwrap().len() < 3 {
            assert!(String::from_utf8_lossy(&output.stderr).contains("lower --cores"));
        } else {
            assert_eq!(check_report(&arguments, &output)["submit"], "any");
        }
    }
}

#[cfg(feature = "dpdk")]
#[test]
fn rig_host_ends_its_forwarding_with_flow_rules_and_reports_its_time() {
    let _cores = lock_core_count(3);
    if tframe_io::list_allowed_cpus().unwrap().len() < 3 {
        // The previous test checks the error.
        return;
    }
    // Behind one NAT address, every peer hashes to one queue. Without rules, about 40% of the packets are forwarded.
    let directory = tempfile::tempdir().unwrap();
    let network = "inside_hosts = 60\n[nic]\nrss_fields = \"addresses\"\n";
    std::fs::write(directory.path().join("network.toml"), network).unwrap();
    let arguments = "bench --json --peers 60 --attach vhost --cores 2 --network network.toml \
                     --workload fan-out --link-gbps 0.2 --warmup-ms 1500 --duration-ms 2000";
    let output = create_command(directory.path(), arguments)
        .output()
        .unwrap();
    let report = check_report(arguments, &output);
    let slices = report["slices"].as_array().unwrap().iter();
    let forwarded_counts =
        slices.filter_map(|slice| slice["host"]["counters"]["packets_forwarded"].as_u64());
    assert!(forwarded_counts.sum::<u64>() > 100, "{report}");
    assert!(
        report["forwarded_packet_ratio"].as_f64().unwrap() < 0.05,
        "{report}"
    );
    assert_eq!(report["core_time"].as_array().unwrap().len(), 2);
    assert!(
        report["core_time"][0]["shares"]["input"].as_f64() > Some(0.0),
        "{report}"
    );
}

#[test]
fn trace_is_replayed_and_captured() {
    let directory = tempfile::tempdir().unwrap();
    let trace = "time_ns,source,destination,request_bytes,reply_bytes\n\
                 0,0,2,0,0\n1000,2,0,1,7\n2000,1,0,700,300000\n9000,0,1,200000,0\n";
    std::fs::write(directory.path().join("trace.csv"), trace).unwrap();
    let arguments = "--hosts 3 --link-gbps 1 --trace trace.csv --pcap host.pcap";
    let report = run_bench(directory.path(), arguments);
    assert_eq!(report["messages"]["delivered"], 6);
    let capture = std::fs::read(directory.path().join("host.pcap")).unwrap();
    let nanosecond_magic: u32 = 0xa1b2_3c4d;
    let magic = capture.first_chunk::<4>().unwrap();
    assert!(
        [
            nanosecond_magic.to_le_bytes(),
            nanosecond_magic.to_be_bytes()
        ]
        .contains(magic)
    );
    assert!(capture.len() > 500_000, "{} bytes", capture.len());
}

#[test]
fn incast_has_more_hosts_than_cores() {
    let arguments = "--hosts 41 --link-gbps 1 --workload incast --message-bytes 65536";
    assert_eq!(
        run_bench(".".as_ref(), arguments)["messages"]["offered"],
        40
    );
}

#[test]
fn invalid_options_name_the_cause() {
    for (arguments, expected) in [
        ("--hosts 2000", "tframe sim"),
        ("--tcp-share 1", "below 1"),
        ("--peers 3", "--attach vhost"),
        ("--submit any", "--peers"),
        ("--pcap host.pcap --pcap-host 4", "0 to 3"),
        ("--pcap missing/host.pcap", "missing/host.pcap"),
        ("--trace missing.csv", "missing.csv"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let output = run_tframe(directory.path(), &format!("bench {SMALL_RUN} {arguments}"));
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success(), "{arguments}");
        assert!(errors.contains(expected), "{arguments}: {errors}");
    }
}

#[test]
fn demo_prints_a_row_for_each_transport() {
    let output = run_tframe(".".as_ref(), &format!("demo {SMALL_RUN}"));
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    for transport in ["framed ", "tcp ", "tcp-tuned "] {
        let row = text.lines().find(|line| line.starts_with(transport));
        let words: Vec<_> = row.expect(&text).split_whitespace().collect();
        let [.., delivered, "of", offered] = words[..] else {
            panic!("{text}");
        };
        assert_eq!(delivered, offered, "{text}");
    }
}

fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(Instant::now() < deadline, "timeout: {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the parent of a process that exists and is not a zombie.
fn read_live_parent(process: i32) -> Option<u32> {
    let status = std::fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    let mut fields = status.rsplit_once(')')?.1.split_whitespace();
    fields.next().filter(|&state| state != "Z")?;
    fields.next()?.parse().ok()
}

/// Starts a long run and returns it with its four host processes.
fn start_hosts(subcommand: &str) -> (Child, Vec<i32>) {
    let arguments = format!("{subcommand} --link-gbps 0.05 --duration-ms 3000");
    let mut command = create_command(".".as_ref(), &arguments);
    let child = (command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()).unwrap();
    let mut hosts = Vec::new();
    wait_until("four host processes start", || {
        hosts = (std::fs::read_dir("/proc").unwrap())
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
            .filter(|&process| read_live_parent(process) == Some(child.id()))
            .collect();
        hosts.len() == 4
    });
    (child, hosts)
}

fn wait_for_exit(hosts: &[i32]) {
    wait_until("the host processes end", || {
        hosts.iter().all(|&host| read_live_parent(host).is_none())
    });
}

#[test]
fn signal_to_the_coordinator_leaves_no_process() {
    let _cores = lock_cores();
    // A shell's background job ignores SIGINT, and so do its children. A handler is not inherited.
    signal_hook::flag::register_conditional_default(Signal::INT.as_raw(), Arc::new(true.into()))
        .unwrap();
    for signal in [Signal::INT, Signal::KILL] {
        let (mut child, hosts) = start_hosts("demo");
        kill_process(Pid::from_child(&child), signal).unwrap();
        assert!(!child.wait().unwrap().success());
        wait_for_exit(&hosts);
    }
}

#[test]
fn crashed_host_is_reported_and_the_others_end() {
    let _cores = lock_cores();
    let (child, hosts) = start_hosts("bench");
    kill_process(Pid::from_raw(hosts[2]).unwrap(), Signal::KILL).unwrap();
    let output = child.wait_with_output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success());
    assert!(errors.contains("ended early"), "{errors}");
    wait_for_exit(&hosts);
}

#[test]
fn daemons_leave_no_directory() {
    let (_cores, directory) = (lock_cores(), tempfile::tempdir().unwrap());
    let arguments = format!("bench {SMALL_RUN} --hosts 2 --attach tap --daemon");
    let mut command = create_command(directory.path(), &arguments);
    let output = command.env("TMPDIR", directory.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
