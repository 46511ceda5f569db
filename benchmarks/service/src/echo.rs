//! A tokio echo service and its client, on an `Endpoint` or on batched kernel TCP.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use serde::{Deserialize, Serialize};
use tframe::{Config, Endpoint};
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use crate::batched_tcp::{TcpCaller, serve_connections};
use crate::client::Load;

const MAX_SHORT_BYTES: usize = 1000;
const LONG_BYTES: usize = 4 << 20;
const LONG_DEPTH: usize = 2;
const WARM_UP: Duration = Duration::from_millis(700);
pub const MEASUREMENT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EchoOptions {
    pub is_tcp: bool,
    pub is_multi_thread: bool,
    pub link_gbps: Option<f64>,
    pub peer_count: u16,
    /// Per peer.
    pub load: Load,
    /// Whether 4 MiB requests fill a 1 Gb/s link.
    pub has_long_calls: bool,
}

#[derive(Serialize, Deserialize)]
pub struct EchoResult {
    pub call_count: usize,
    /// p50 and p99 of an open loop.
    pub latencies_us: [f64; 2],
}

impl EchoOptions {
    fn create_runtime(&self) -> Result<Runtime> {
        let mut builder = match self.is_multi_thread {
            true => Builder::new_multi_thread(),
            false => Builder::new_current_thread(),
        };
        Ok(builder.enable_all().build()?)
    }

    fn bind_endpoint(&self, address: SocketAddr) -> Result<Endpoint> {
        let config = Config {
            link_gbps: self.link_gbps,
            ..Config::default()
        };
        Ok(Endpoint::bind(address, &config)?)
    }
}

fn get_server_address(index: u16) -> SocketAddr {
    ([192, 0, 2, 2], 7000 + index).into()
}

pub fn get_reply(request: &[u8]) -> &[u8] {
    &request[..request.len().min(MAX_SHORT_BYTES)]
}

pub fn run_server(options: EchoOptions, index: u16) -> Result<()> {
    let (address, runtime) = (get_server_address(index), options.create_runtime()?);
    runtime.block_on(runtime.spawn(async move {
        if options.is_tcp {
            return serve_connections(address).await;
        }
        let server = options.bind_endpoint(address)?;
        while let Some(request) = server.recv().await {
            server
                .reply_when_ready(&request, get_reply(&request.data))
                .await?;
        }
        Ok(())
    }))?
}

enum Transport {
    Tframe(Endpoint, SocketAddr),
    /// For short and for long requests.
    Tcp([Arc<TcpCaller>; 2]),
}

struct Peer {
    transport: Transport,
    /// Each request is a part of these bytes.
    random_bytes: Bytes,
    measurement: std::ops::Range<Instant>,
    latencies: Mutex<Vec<Duration>>,
}

impl Peer {
    async fn make_call(&self, is_long: bool) -> Result<()> {
        let request = match is_long {
            true => &self.random_bytes[..],
            false => {
                &self.random_bytes[fastrand::usize(..4096)..]
                    [..fastrand::usize(200..=MAX_SHORT_BYTES)]
            }
        };
        let reply = match &self.transport {
            Transport::Tframe(endpoint, address) if is_long => {
                endpoint.call(*address, &self.random_bytes)?.await?
            }
            Transport::Tframe(endpoint, address) => endpoint.call(*address, request)?.await?,
            Transport::Tcp(callers) => callers[usize::from(is_long)].make_call(request).await?,
        };
        ensure!(
            reply == get_reply(request),
            "a reply has the wrong contents"
        );
        Ok(())
    }

    /// Returns the number of short calls in the measurement.
    async fn repeat_calls(self: Arc<Self>, is_long: bool) -> Result<usize> {
        let (mut call_count, calls_per_clock_reading) = (0, if is_long { 1 } else { 16 });
        while let now = Instant::now()
            && now < self.measurement.end
        {
            for _ in 0..calls_per_clock_reading {
                self.make_call(is_long).await?;
                call_count += usize::from(now >= self.measurement.start && !is_long);
            }
        }
        Ok(call_count)
    }

    /// Makes Poisson calls, and returns the number in the measurement.
    async fn offer_calls(self: Arc<Self>, rate: f64) -> Result<usize> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK)?;
        // SAFETY: The `OwnedFd` keeps its descriptor open until it is deregistered.
        let timer = unsafe { AsyncFd::register(timer) }.map_err(std::io::Error::from)?;
        let (mut scheduled_at, mut calls) = (Instant::now(), JoinSet::new());
        while scheduled_at < self.measurement.end {
            scheduled_at += Duration::from_secs_f64((1.0 - fastrand::f64()).ln().abs() / rate);
            if let it_value = scheduled_at - Instant::now()
                && !it_value.is_zero()
            {
                let setting = Itimerspec {
                    it_interval: Default::default(),
                    it_value: it_value.try_into()?,
                };
                timerfd_settime(&timer, TimerfdTimerFlags::empty(), &setting)?;
                timer.readable().await?.clear_ready();
            }
            let peer = self.clone();
            calls.spawn(async move {
                peer.make_call(false).await?;
                if peer.measurement.contains(&scheduled_at) {
                    peer.latencies.lock().unwrap().push(scheduled_at.elapsed());
                }
                anyhow::Ok(())
            });
            while let Some(result) = calls.try_join_next() {
                result??;
            }
        }
        calls.join_all().await.into_iter().collect::<Result<()>>()?;
        Ok(self.latencies.lock().unwrap().len())
    }
}

/// Prints an empty line when the measurement starts and an [`EchoResult`] at its end, and never returns.
pub fn run_client(options: EchoOptions) -> Result<()> {
    options.create_runtime()?.block_on(async {
        let random_bytes: Bytes = std::iter::repeat_with(|| fastrand::u8(..))
            .take(LONG_BYTES)
            .collect();
        let endpoint = (!options.is_tcp)
            .then(|| options.bind_endpoint(([198, 51, 100, 2], 0).into()))
            .transpose()?;
        // The servers start and end their silence.
        tokio::time::sleep(Duration::from_millis(400)).await;
        let (start, mut peers, mut loops) = (Instant::now() + WARM_UP, Vec::new(), JoinSet::new());
        for address in (0..options.peer_count).map(get_server_address) {
            let transport = match &endpoint {
                Some(endpoint) => Transport::Tframe(endpoint.clone(), address),
                None => Transport::Tcp([
                    TcpCaller::connect(address).await?,
                    TcpCaller::connect(address).await?,
                ]),
            };
            let peer = Arc::new(Peer {
                transport,
                random_bytes: random_bytes.clone(),
                measurement: start..start + MEASUREMENT,
                latencies: Mutex::default(),
            });
            match options.load {
                Load::Rate(rate) => _ = loops.spawn(peer.clone().offer_calls(rate)),
                Load::Depth(depth) => {
                    (0..depth).for_each(|_| _ = loops.spawn(peer.clone().repeat_calls(false)))
                }
            }
            for _ in 0..LONG_DEPTH * usize::from(options.has_long_calls) {
                loops.spawn(peer.clone().repeat_calls(true));
            }
            peers.push(peer);
        }
        tokio::time::sleep_until(start.into()).await;
        println!();
        let call_count = loops.join_all().await.into_iter().sum::<Result<usize>>()?;
        let mut latencies: Vec<_> = peers
            .iter()
            .flat_map(|peer| peer.latencies.lock().unwrap().clone())
            .collect();
        latencies.sort_unstable();
        let latencies_us = [50, 99].map(|percent| {
            latencies
                .get(latencies.len() * percent / 100)
                .map_or(0.0, |latency| latency.as_secs_f64() * 1e6)
        });
        println!(
            "{}",
            serde_json::to_string(&EchoResult {
                call_count,
                latencies_us
            })?
        );
        std::future::pending().await
    })
}
