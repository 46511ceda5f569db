use clap::ValueEnum;

use super::*;
use crate::report::{Measurements, Recorder};

const PARAMETERS: Parameters = Parameters {
    host_count: 8,
    hosts_per_link: 1,
    link_gbps: 25.0,
    load: 0.8,
    duration_ns: 200_000_000,
    seed: 7,
};
const HEADER: &str = "time_ns,source,destination,request_bytes,reply_bytes\n";

#[test]
fn generated_workloads_offer_their_stated_load() {
    for &name in WorkloadName::value_variants() {
        let workload = Workload::generate(name, PARAMETERS).unwrap();
        let bytes: u64 = (0..8)
            .flat_map(|host| workload.create_schedule(host))
            .flat_map(|arrival| [arrival.request_bytes, arrival.reply_bytes])
            .filter(|&length| length > 0)
            .map(get_load_bytes)
            .sum();
        let load = bytes as f64 / (25.0 * workload.get_parameters().duration_ns as f64);
        let ratio = load / workload.get_offered_load();
        assert!((ratio - 1.0).abs() < 0.05, "{name:?} offers {load}");
    }
}

#[test]
fn lanmark_short_is_lanmark_without_long_messages() {
    let list_calls = |name| -> Vec<_> {
        let schedule = Workload::generate(name, PARAMETERS)
            .unwrap()
            .create_schedule(3);
        schedule
            .filter(|arrival| arrival.reply_bytes > 0)
            .map(|arrival| Arrival {
                index: 0,
                ..arrival
            })
            .collect()
    };
    let calls = list_calls(WorkloadName::Lanmark);
    assert_eq!(calls, list_calls(WorkloadName::LanmarkShort));
    assert!(calls.len().abs_diff(200_000) < 2000);
    assert!(calls.is_sorted_by_key(|call| call.time_ns));
    let mut counts = [0; 8];
    for call in &calls {
        counts[call.destination as usize] += 1;
    }
    assert_eq!(counts[3], 0);
    let harmonic_sum: f64 = (1..8).map(|rank| 1.0 / f64::from(rank)).sum();
    let top_share = f64::from(*counts.iter().max().unwrap()) / calls.len() as f64;
    assert!((top_share - 1.0 / harmonic_sum).abs() < 0.01);
}

/// Sends one request of `length` bytes with an equally long reply. `alter` returns the copies of
/// the request that arrive, 5 µs later.
fn exchange_call(length: u32, alter: impl Fn(Vec<u8>) -> Vec<Vec<u8>>) -> Measurements {
    let text = format!("{HEADER}1000,0,1,{length},{}", length.max(1));
    let workload = Workload::replay(Trace::parse_csv(&text, 8).unwrap(), PARAMETERS);
    let [mut client, mut server] =
        [0, 1].map(|host| workload.create_application(host, workload.get_window(None)));
    let arrival = workload.create_schedule(0).next().unwrap();
    for request in alter(client.create_message(&arrival).body.as_slice().to_vec()) {
        let received = server.receive(6000, 0, Role::Request, &request);
        if let Some(received) = received.filter(|received| received.reply_bytes > 0) {
            let reply = server.create_reply(6000, 0, received.reply_bytes);
            let data = reply.body.as_payload().to_bytes();
            client.receive_shared(11_000, 1, Role::Reply, data);
        }
    }
    let mut recorder = client.into_recorder();
    let serialized = serde_json::to_string(&server.into_recorder()).unwrap();
    recorder.merge(serde_json::from_str::<Recorder>(&serialized).unwrap());
    recorder.summarize(200.0, |_| 2500.0)
}

#[test]
fn every_length_is_timed_and_checked() {
    for length in [0, 1, 2, 19, 20, 21, 1024, 16_384, 16_385, MAX_MESSAGE_BYTES] {
        let intact = exchange_call(length, |data| vec![data]);
        assert_eq!((intact.messages.offered, intact.messages.delivered), (2, 2));
        assert!((5.0..5.05).contains(&intact.latency_by_size[0].p99_us));

        let repeated = exchange_call(length, |data| vec![data.clone(), data]).messages;
        assert_eq!((repeated.delivered, repeated.duplicated), (2, 1));

        let lost = exchange_call(length, |_| Vec::new());
        assert_eq!(lost.latency_by_size[0].p50_us, f64::INFINITY);

        let extended = exchange_call(length, |data| vec![[&data[..], &[0]].concat()]).messages;
        assert_eq!((extended.delivered, extended.corrupted), (0, 1));

        for index in [0, length / 2, length.saturating_sub(1)] {
            let flipped = exchange_call(length.max(1), |mut data| {
                data[index as usize] ^= 4;
                vec![data]
            });
            assert_eq!(flipped.messages.corrupted, 1, "byte {index} of {length}");
        }
    }
    let slowdown = exchange_call(1 << 20, |data| vec![data]).long_slowdown;
    assert!((2.0..2.02).contains(&slowdown.p50));
}

#[test]
fn spreadsheet_traces_equal_clean_ones() {
    let clean = Trace::parse_csv(&format!("{HEADER}0,0,1,200,300\n1000,1,0,5,0\n"), 2).unwrap();
    for text in [
        "Export, May\r\n\r\nTime_ns;Source;Destination;Request Bytes;reply_bytes\r\n0;0;1;200;300\r\n;;;;\r\n1e3;1;0;5.0;0\r\n",
        "note\tsource\tdestination\treply_bytes\trequest_bytes\ttime_ns\nb\t1\t0\t0\t5\t1000\n# first\na\t0\t1\t\"300\"\t 200 \t0",
    ] {
        assert_eq!(Trace::parse_csv(text, 2).unwrap(), clean);
    }
}

#[test]
fn trace_errors_name_the_line_and_the_value() {
    for (row, expected) in [
        ("0,0,2,1,1", "line 3: destination is 2, above 1"),
        ("0,1,1,1,1", "line 3: source and destination are both 1"),
        ("1.000,0,1,1,1", "line 3: time_ns is \"1.000\""),
        ("0,0,1,1,000,1", "line 3: the row has 6 fields"),
        ("0,0,1,4194305,0", "line 3: request_bytes is 4194305"),
        ("0,0,1,-5,0", "line 3: request_bytes is \"-5\""),
        ("#N/A,0,1,5,0", "line 3: time_ns is \"#N/A\""),
        ("0,0,1,5", "line 3: reply_bytes is \"\""),
    ] {
        let error = Trace::parse_csv(&format!("{HEADER}\r\n{row}\r\n"), 2).unwrap_err();
        assert!(format!("{error:#}").starts_with(expected), "{error:#}");
    }
}

#[test]
fn ambiguous_traces_are_errors() {
    let header = HEADER.trim_end();
    for (text, expected) in [
        (
            format!("{header},note\n0,0,1,5,0,\"a\n1,0,1,5,0,b\n"),
            "line 2: a quoted field",
        ),
        (
            format!("{header}\n0,0,1,5,0\n# a,\"b\n1,0,1,5,0\n"),
            "line 3: a quoted field",
        ),
        (
            format!("{header},note\n0,0,1,1,500,300,\n0,0,1,5,0,\n"),
            "line 2: the row has 7 fields",
        ),
        (
            format!("{header},source\n0,0,1,5,0,1\n"),
            "the header names source twice",
        ),
        (
            format!(
                "# {header}\n0,0,1,5,0\n# time_ns,destination,source,request_bytes,reply_bytes\n0,0,1,5,0"
            ),
            "line 3: this header has another column order",
        ),
    ] {
        let error = Trace::parse_csv(&text, 2).expect_err(&text);
        assert!(format!("{error:#}").starts_with(expected), "{error:#}");
    }
}

#[test]
fn quoted_notes_hide_no_row() {
    let text =
        format!("note,{HEADER}\"# 1\",0,0,1,5,0\n\"a\nb\",1,0,1,5,0\n\"# a, b\",,\n# c,2,0,1,5,0");
    let expected = Trace::parse_csv(&format!("{HEADER}0,0,1,5,0\n1,0,1,5,0"), 2).unwrap();
    assert_eq!(Trace::parse_csv(&text, 2).unwrap(), expected);
}

#[test]
fn undelivered_tiny_messages_do_not_change_the_latency_of_others() {
    const LATENCY_NS: u64 = 100_000_000;
    // The fingerprint of a refused message recurs within `LATENCY_NS`.
    for (request_bytes, interval_ns, is_refused) in [
        (0, 10_000, false),
        (1, 10_000, false),
        (19, 10_000, false),
        (19, 1000, true),
    ] {
        let window = Window {
            start_ns: 0,
            end_ns: 1 << 40,
        };
        let [mut client, mut server] = [0, 1].map(|host| Application::new(host, 2, window));
        for index in 0..300_000 {
            let time_ns = index * interval_ns;
            let arrival = Arrival {
                time_ns,
                destination: 1,
                request_bytes,
                reply_bytes: 0,
                index,
            };
            let message = client.create_message(&arrival);
            if index % 5 != 0 {
                server.receive(
                    time_ns + LATENCY_NS,
                    0,
                    Role::OneWay,
                    message.body.as_slice(),
                );
            } else if is_refused {
                client.record_refusal();
            }
        }
        let mut recorder = client.into_recorder();
        recorder.merge(server.into_recorder());
        let median_us = recorder.summarize(1.0, |_| 1.0).short_latency_us.p50;
        assert!(
            (100_000.0..101_000.0).contains(&median_us),
            "{request_bytes} bytes: {median_us}"
        );
    }
}

#[test]
fn further_columns_may_be_numeric_and_omitted() {
    let create_trace = |[names, first, second]: [&str; 3]| {
        let header = HEADER.trim_end();
        Trace::parse_csv(
            &format!("{header}{names}\n0,0,1,200,64{first}\n\"# a, b\",c,,,\n9,1,0,5,0{second}"),
            2,
        )
        .unwrap()
    };
    for ends in [
        [",id", ",1,", ",2,"],
        [",id,note", ",1,a", ",2"],
        [",id", ",1", ""],
    ] {
        assert_eq!(create_trace(ends), create_trace([""; 3]));
    }
}

#[test]
fn lanmark_4x_has_four_times_the_calls_at_100_gbps() {
    let count_calls = |name, link_gbps| {
        let workload = Workload::generate(
            name,
            Parameters {
                link_gbps,
                ..PARAMETERS
            },
        )
        .unwrap();
        let calls = workload
            .create_schedule(0)
            .filter(|arrival| arrival.reply_bytes > 0);
        (calls.count() as f64 / PARAMETERS.duration_ns as f64 * 1e3).round()
    };
    assert_eq!(count_calls(WorkloadName::Lanmark, 100.0), 1.0);
    assert_eq!(
        [50.0, 100.0, 200.0].map(|gbps| count_calls(WorkloadName::Lanmark4x, gbps)),
        [2.0, 4.0, 4.0]
    );
}
