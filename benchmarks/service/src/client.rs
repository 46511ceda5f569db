//! The load generator, which is the same for every transport.

use std::cell::RefCell;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use serde::{Deserialize, Serialize};
use tframe::{Delivery, Endpoint, Failure, FailureReason};
use tokio::io::unix::AsyncFd;
use tokio::net::TcpStream;
use tokio::task::{LocalSet, spawn_local};

use crate::message::{CallShape, SERVER_ADDRESS};
use crate::polled::PolledCaller;
use crate::samples::{Outcome, Sample, Samples};
use crate::server::{Connection, Interface, ServerOptions};

const CLIENT_ADDRESS: &str = "198.51.100.2:0";
const MAX_THREADS: usize = 2;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Load {
    /// Poisson arrivals, per second.
    Rate(f64),
    /// A closed loop with this many outstanding calls.
    Depth(usize),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ClientOptions {
    pub server: ServerOptions,
    pub sender_count: usize,
    pub shape: CallShape,
    pub timeout_ms: u64,
    /// The total load of all senders, each with its end in seconds since the start.
    pub phases: Vec<(Load, f64)>,
}

enum Sender {
    Tframe(Endpoint),
    Polled(Rc<PolledCaller>),
    Tonic(tonic::transport::Channel),
    /// The idle connections.
    Tcp(RefCell<Vec<Connection>>),
}

impl Sender {
    fn new(options: &ClientOptions) -> Result<Self> {
        Ok(match options.server.interface {
            Interface::Tonic => Self::Tonic(crate::grpc::create_channel()?),
            Interface::Tcp => Self::Tcp(RefCell::default()),
            _ => Self::Tframe(
                Endpoint::bind(CLIENT_ADDRESS, &options.server.create_config())?
                    .with_timeout(Duration::from_millis(options.timeout_ms)),
            ),
        })
    }

    async fn fetch_reply(&self, request: Bytes) -> Result<Bytes> {
        match self {
            Self::Tframe(endpoint) => {
                let address: std::net::SocketAddr = SERVER_ADDRESS.parse()?;
                Ok(endpoint
                    .call(address, &request)
                    .map_err(Failure::from)?
                    .await?)
            }
            Self::Polled(caller) => caller.make_call(SERVER_ADDRESS.parse()?, request).await,
            Self::Tonic(channel) => crate::grpc::make_call(channel.clone(), request).await,
            Self::Tcp(pool) => {
                let idle = pool.borrow_mut().pop();
                let mut connection = match idle {
                    Some(connection) => connection,
                    None => Connection::new(TcpStream::connect(SERVER_ADDRESS).await?)?,
                };
                connection.write_message(request).await?;
                let reply = connection.read_message().await?;
                pool.borrow_mut().push(connection);
                Ok(reply)
            }
        }
    }

    async fn make_call(&self, shape: CallShape) -> Outcome {
        const REFUSAL: Failure = Failure {
            reason: FailureReason::Backpressure,
            delivery: Delivery::No,
        };
        let key = fastrand::u64(..);
        match self.fetch_reply(shape.create_request(key)).await {
            Ok(reply) if shape.is_expected_reply(key, &reply) => Outcome::Replied,
            Ok(_) => {
                eprintln!("the reply to the request with key {key} has the wrong contents");
                std::process::exit(1)
            }
            Err(error) if error.downcast_ref() == Some(&REFUSAL) => Outcome::Refused,
            Err(_) => Outcome::Failed,
        }
    }

    async fn wait_until_connected(&self) -> Result<()> {
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        while self
            .make_call(CallShape {
                request_bytes: 16,
                reply_bytes: 16,
                service_us: 0,
            })
            .await
            != Outcome::Replied
        {
            ensure!(
                Instant::now() < deadline,
                "{SERVER_ADDRESS} did not answer within {CONNECT_TIMEOUT:?}"
            );
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }
}

/// One thread's senders.
struct Generator {
    senders: Vec<Sender>,
    shape: CallShape,
    start: Instant,
    /// Tokio's own timers have a resolution of 1 ms.
    timer: AsyncFd<OwnedFd>,
    samples: RefCell<Vec<Sample>>,
}

impl Generator {
    fn read_time(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    async fn sleep_until(&self, time: f64) -> Result<()> {
        let delay = time - self.read_time();
        if delay < 1e-6 {
            tokio::task::coop::consume_budget().await;
            return Ok(());
        }
        let setting = Itimerspec {
            it_interval: Default::default(),
            it_value: Duration::from_secs_f64(delay).try_into()?,
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        self.timer.readable().await?.clear_ready();
        Ok(())
    }

    async fn record_call(self: Rc<Self>, scheduled_at: f64) -> Outcome {
        let outcome = self.senders[fastrand::usize(..self.senders.len())]
            .make_call(self.shape)
            .await;
        self.samples.borrow_mut().push(Sample {
            scheduled_at,
            finished_at: self.read_time(),
            outcome,
        });
        outcome
    }

    async fn repeat_calls(self: Rc<Self>, end: f64) {
        while self.read_time() < end {
            if self.clone().record_call(self.read_time()).await != Outcome::Replied {
                tokio::task::yield_now().await;
            }
        }
    }

    async fn offer_load(self: Rc<Self>, phases: &[(Load, f64)], thread_count: usize) -> Result<()> {
        let mut time = 0.0;
        for &(load, end) in phases {
            match load {
                Load::Rate(rate) => loop {
                    time -= (1.0 - fastrand::f64()).ln() * thread_count as f64 / rate;
                    if time >= end {
                        break;
                    }
                    self.sleep_until(time).await?;
                    spawn_local(self.clone().record_call(time));
                },
                Load::Depth(depth) => {
                    for _ in 0..depth.div_ceil(thread_count) {
                        spawn_local(self.clone().repeat_calls(end));
                    }
                }
            }
            time = end;
            self.sleep_until(end).await?;
        }
        Ok(())
    }
}

/// Prints an empty line when the load starts, and the [`Samples`] as JSON at the end.
pub fn run_client(options: &ClientOptions) -> Result<()> {
    let thread_count = options.sender_count.min(MAX_THREADS);
    let (connected_count, start) = (AtomicUsize::new(0), OnceLock::new());
    let generate_load = async |thread_index: usize| {
        let count = options.sender_count / thread_count;
        let senders = if count == 1 {
            vec![Sender::new(options)?]
        } else {
            let callers = PolledCaller::start_group(
                thread_index * count,
                count,
                &options.server.create_config(),
                options.timeout_ms * 1_000_000,
            )?;
            callers.into_iter().map(Sender::Polled).collect()
        };
        for sender in &senders {
            sender.wait_until_connected().await?;
        }
        if connected_count.fetch_add(1, Relaxed) + 1 == thread_count {
            println!();
        }
        while connected_count.load(Relaxed) < thread_count {
            tokio::task::yield_now().await;
        }
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK)?;
        let generator = Rc::new(Generator {
            senders,
            shape: options.shape,
            start: *start.get_or_init(Instant::now),
            // SAFETY: The `OwnedFd` keeps its descriptor open until it is deregistered.
            timer: unsafe { AsyncFd::register(timer) }.map_err(std::io::Error::from)?,
            samples: RefCell::default(),
        });
        let calls = LocalSet::new();
        calls
            .run_until(generator.clone().offer_load(&options.phases, thread_count))
            .await?;
        calls.await;
        anyhow::Ok(generator.samples.take())
    };
    let run_thread = &|thread_index| {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build_local(Default::default());
        runtime
            .map_err(anyhow::Error::from)
            .and_then(|runtime| runtime.block_on(generate_load(thread_index)))
            .unwrap_or_else(|error| {
                // Other threads may be waiting for this one.
                eprintln!("client: {error:#}");
                std::process::exit(1)
            })
    };
    let samples = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count)
            .map(|index| scope.spawn(move || run_thread(index)))
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    });
    println!("{}", serde_json::to_string(&Samples(samples))?);
    Ok(())
}
