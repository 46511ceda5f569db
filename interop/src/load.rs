//! The loads of `benchmarks/grpc_comparison.py`. Every response is verified.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::proto::SimpleRequest;
use crate::proto::test_service_client::TestServiceClient;
use crate::testing::create_payload;
use crate::{AnyChannel, MAX_MESSAGE_BYTES, flight};

/// The size of one Flight transfer of a closed loop.
const TRANSFER_BYTES: usize = 50_000_000;

#[derive(Clone, Copy, Debug, clap::Subcommand)]
pub enum Load {
    /// Unary calls in a closed loop
    Unary { message_bytes: usize, depth: usize },
    /// Unary calls of 400 bytes at Poisson times, beside DoGet streams that together offer `bulk_gbps`
    Paced {
        calls_per_second: f64,
        #[arg(default_value_t = 0)]
        stream_count: usize,
        #[arg(default_value_t = 0.8)]
        bulk_gbps: f64,
    },
    /// One DoGet after another
    Get { batch_bytes: usize },
    /// One DoPut after another
    Put { batch_bytes: usize },
}

#[derive(Default)]
pub struct Samples {
    /// Of the unary calls.
    pub latencies: Vec<Duration>,
    /// Of the Flight batches.
    pub byte_count: usize,
}

async fn make_call(
    client: &mut TestServiceClient<impl AnyChannel>,
    request: &SimpleRequest,
) -> Result<()> {
    let response = client.unary_call(request.clone()).await?.into_inner();
    ensure!(
        response.payload == request.payload,
        "the response has another payload"
    );
    Ok(())
}

fn create_request(message_bytes: usize) -> SimpleRequest {
    SimpleRequest {
        response_size: message_bytes as i32,
        payload: create_payload(message_bytes),
        ..Default::default()
    }
}

impl Load {
    /// Unary calls rotate over `channels`, or with streams take the first and leave them the last.
    pub async fn run_load(
        self,
        channels: &[impl AnyChannel],
        duration: Duration,
    ) -> Result<Samples> {
        let end_time = Instant::now() + duration;
        let mut samples = Samples::default();
        match self {
            Self::Unary {
                message_bytes,
                depth,
            } => {
                let channels = channels.iter().cycle().take(depth).cloned();
                let tasks = channels
                    .map(|channel| tokio::spawn(repeat_calls(channel, message_bytes, end_time)));
                for latencies in try_join_all(tasks).await? {
                    samples.latencies.extend(latencies?);
                }
            }
            Self::Paced {
                calls_per_second,
                stream_count,
                bulk_gbps,
            } => {
                let channel = channels[channels.len() - 1].clone();
                let transfers =
                    tokio::spawn(pace_transfers(channel, stream_count, bulk_gbps, end_time));
                samples.latencies =
                    tokio::spawn(pace_calls(channels[0].clone(), calls_per_second, end_time))
                        .await??;
                samples.byte_count = transfers.await??;
            }
            Self::Get { batch_bytes } | Self::Put { batch_bytes } => {
                let (batch_count, row_count) = (TRANSFER_BYTES / batch_bytes, batch_bytes / 8);
                while Instant::now() < end_time {
                    let channel = channels[0].clone();
                    match self {
                        Self::Get { .. } => {
                            tokio::spawn(flight::get_batches(channel, batch_count, row_count))
                        }
                        _ => tokio::spawn(flight::put_batches(channel, batch_count, row_count)),
                    }
                    .await??;
                    samples.byte_count += batch_count * row_count * 8;
                }
            }
        }
        Ok(samples)
    }
}

async fn repeat_calls(
    channel: impl AnyChannel,
    message_bytes: usize,
    end_time: Instant,
) -> Result<Vec<Duration>> {
    let mut client = TestServiceClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let request = create_request(message_bytes);
    let (mut latencies, mut start_time) = (Vec::new(), Instant::now());
    while start_time < end_time {
        make_call(&mut client, &request).await?;
        let now = Instant::now();
        latencies.push(now - std::mem::replace(&mut start_time, now));
    }
    Ok(latencies)
}

/// Latency counts from the scheduled time. A timerfd keeps it, because tokio's timers round to 1 ms.
async fn pace_calls(
    channel: impl AnyChannel,
    calls_per_second: f64,
    end_time: Instant,
) -> Result<Vec<Duration>> {
    let mut timer = pipe::Receiver::from_owned_fd_unchecked(rustix::time::timerfd_create(
        TimerfdClockId::Monotonic,
        TimerfdFlags::NONBLOCK,
    )?)?;
    let (mut calls, mut scheduled_time) = (JoinSet::new(), Instant::now());
    while scheduled_time < end_time {
        scheduled_time += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / calls_per_second);
        while let Some(delay) = scheduled_time
            .checked_duration_since(Instant::now())
            .filter(|delay| !delay.is_zero())
        {
            let value = Itimerspec {
                it_interval: Timespec::default(),
                it_value: delay.try_into()?,
            };
            rustix::time::timerfd_settime(&timer, TimerfdTimerFlags::empty(), &value)?;
            timer.read_u64().await?;
        }
        let mut client = TestServiceClient::new(channel.clone());
        calls.spawn(async move {
            make_call(&mut client, &create_request(400))
                .await
                .map(|()| scheduled_time.elapsed())
        });
    }
    calls.join_all().await.into_iter().collect()
}

/// Starts `stream_count` parallel transfers of 100 MB in all, as often as `gbps` requires.
async fn pace_transfers(
    channel: impl AnyChannel,
    stream_count: usize,
    gbps: f64,
    end_time: Instant,
) -> Result<usize> {
    const BATCH_COUNT: usize = 100;
    const BATCH_BYTES: usize = 1_000_000;
    if stream_count == 0 {
        return Ok(0);
    }
    let batch_count = BATCH_COUNT.div_ceil(stream_count);
    let round_bytes = stream_count * batch_count * BATCH_BYTES;
    let mut rounds =
        tokio::time::interval(Duration::from_secs_f64(round_bytes as f64 * 8e-9 / gbps));
    let mut byte_count = 0;
    while rounds.tick().await + rounds.period() / 2 < end_time {
        let start_transfer = |_| {
            tokio::spawn(flight::get_batches(
                channel.clone(),
                batch_count,
                BATCH_BYTES / 8,
            ))
        };
        try_join_all((0..stream_count).map(start_transfer))
            .await?
            .into_iter()
            .collect::<Result<()>>()?;
        byte_count += round_bytes;
    }
    Ok(byte_count)
}
