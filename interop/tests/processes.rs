//! Framed endpoints in separate processes, which are killed, paused and drained. `interop/run` gives
//! them a private network namespace, in which they have the necessary capabilities.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tframe::Config;
use tframe_interop::flight;
use tframe_tonic::{Channel, is_undelivered};
use tonic::Code;

/// Only a failing test waits this long. It is below `silence_timeout_s`, so silence explains no success.
const TEST_TIMEOUT: Duration = Duration::from_secs(25);

struct Process(Child);

impl Process {
    /// Returns when the process has printed `ready`.
    fn start(arguments: &[&str]) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tframe-interop"));
        let mut process = Self(
            command
                .args(arguments)
                .stdout(Stdio::piped())
                .spawn()
                .unwrap(),
        );
        let line = BufReader::new(process.0.stdout.take().unwrap())
            .lines()
            .next();
        assert_eq!(
            line.expect("the process failed; use interop/run").unwrap(),
            "ready"
        );
        process
    }

    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[track_caller]
fn limit_duration<T>(future: impl Future<Output = T>) -> impl Future<Output = T> {
    let location = std::panic::Location::caller();
    async move {
        let result = tokio::time::timeout(TEST_TIMEOUT, future).await;
        result.unwrap_or_else(|_| panic!("timed out at {location}"))
    }
}

async fn wait_for_handler_count(channel: &Channel, expected_count: i64) {
    limit_duration(async {
        while flight::count_open_handlers(channel.clone()).await.unwrap() != expected_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

fn connect_channel(address: &str) -> Channel {
    Channel::connect(address, &Config::default()).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn killed_client_has_its_handlers_cancelled() {
    let address = "127.0.0.1:7101";
    let _server = Process::start(&[address, "serve"]);
    let client = Process::start(&[address, "hold", "1000"]);
    let channel = connect_channel(address);
    wait_for_handler_count(&channel, 1001).await;
    drop(client);
    wait_for_handler_count(&channel, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn killed_server_fails_its_streams_with_or_without_a_successor() {
    let address = "127.0.0.1:7102";
    let channel = connect_channel(address);
    for (options, is_restarted) in [(&["--name", "shard"][..], true), (&[], true), (&[], false)] {
        let start_server = || Process::start(&[&[address, "serve"], options].concat());
        let server = start_server();
        let streams = flight::open_idle_streams(channel.clone(), 1000)
            .await
            .unwrap();
        let transfer = tokio::spawn(flight::get_batches(
            channel.clone(),
            usize::MAX >> 20,
            10_000,
        ));
        wait_for_handler_count(&channel, 1001).await;
        println!("killing the server with {options:?}; is_restarted = {is_restarted}");
        drop(server);
        let successor = is_restarted.then(start_server);
        for mut stream in streams {
            let status = limit_duration(stream.message()).await.unwrap_err();
            assert_eq!(status.code(), Code::Unavailable, "{status}");
            assert!(!is_undelivered(&status));
        }
        assert!(limit_duration(transfer).await.unwrap().is_err());
        limit_duration(async {
            while channel.get_transport().get_stream_count() > 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        })
        .await;
        if let Some(successor) = successor {
            flight::get_batches(channel.clone(), 3, 10_000)
                .await
                .unwrap();
            // The next server's first call would fail as `peer_restarted` on the flow of an undetected kill.
            let mut streams = flight::open_idle_streams(channel.clone(), 1).await.unwrap();
            drop(successor);
            let status = limit_duration(streams[0].message()).await.unwrap_err();
            assert_eq!(status.code(), Code::Unavailable, "{status}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn transfer_survives_a_pause_and_a_drain_of_its_server() {
    let address = "127.0.0.1:7103";
    let mut server = Process::start(&[address, "serve"]);
    let channel = connect_channel(address);
    let (requests, receiver) = tokio::sync::mpsc::unbounded_channel();
    let receiver = tokio_stream::wrappers::UnboundedReceiverStream::new(receiver);
    let mut responses = flight::create_client(channel.clone())
        .do_exchange(receiver)
        .await
        .unwrap()
        .into_inner();
    let data = arrow_flight::FlightData::new().with_data_body(vec![7; 5 << 20]);

    server.send_signal(Signal::STOP);
    requests.send(data.clone()).unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    server.send_signal(Signal::CONT);
    assert!(limit_duration(responses.message()).await.unwrap().as_ref() == Some(&data));

    server.send_signal(Signal::TERM);
    while flight::count_open_handlers(channel.with_fail_fast())
        .await
        .is_ok()
    {}
    requests.send(data.clone()).unwrap();
    drop(requests);
    assert!(limit_duration(responses.message()).await.unwrap() == Some(data));
    assert_eq!(limit_duration(responses.message()).await.unwrap(), None);
    assert!(server.0.wait().unwrap().success());
}
