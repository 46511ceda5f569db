//! Measures an echo server on each interface of the library, over a shared-memory ring:
//! `cargo bench -p tframe --bench server_interfaces`. `tframe rate` measures the calling side.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tframe::{
    Config, Endpoint, Event, MessageKind, Poller, Received, SendOptions, block_on, read_clock,
};
use tframe_io::ring::{RingLink, Side};
use tframe_lab::namespace::{self, Namespace};

const DURATION_NS: u64 = 300_000_000;
const EVENT_BATCH_LENGTH: usize = 128;
const SERVER: &str = "127.0.0.2:7000";

/// Serves until an empty one-way message arrives.
type Server = fn(Poller) -> Result<()>;

fn serve_polling(mut poller: Poller) -> Result<()> {
    let mut events = Vec::new();
    loop {
        poller.wait(None);
        poller.poll_events(&mut events, EVENT_BATCH_LENGTH);
        for event in events.drain(..) {
            match event {
                Event::Message(message) if message.kind == MessageKind::OneWay => return Ok(()),
                Event::Message(request) => {
                    poller.reply(request.id, &request.data, SendOptions::default())?
                }
                _ => {}
            }
        }
    }
}

fn serve_blocking(poller: Poller) -> Result<()> {
    let endpoint = Endpoint::start(vec![poller])?;
    while let Some(request) = endpoint.recv_blocking().filter(Received::is_request) {
        block_on(endpoint.reply_when_ready(&request, &request.data))?;
    }
    Ok(())
}

fn serve_tower(poller: Poller) -> Result<()> {
    let endpoint = Endpoint::start(vec![poller])?;
    let service = tower::service_fn(|message: Received| {
        if !message.is_request() {
            drop(endpoint.shut_down(Duration::from_millis(10)));
        }
        std::future::ready(Ok::<_, Infallible>(message.data))
    });
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    Ok(runtime.block_on(endpoint.serve(service, 1024))?)
}

/// Keeps `depth` calls outstanding, and returns the calls per second and the median round trip.
fn measure_calls(client: &mut Poller, depth: usize, length: usize) -> Result<(u64, u64)> {
    let (server, payload) = (tframe::resolve(SERVER)?, vec![7; length]);
    let (mut events, mut round_trips) = (Vec::new(), Vec::new());
    let (mut outstanding_count, end_time) = (0, read_clock() + DURATION_NS);
    loop {
        let now = read_clock();
        for event in events.drain(..) {
            match event {
                Event::Message(tframe::Message {
                    kind: MessageKind::Reply { tag },
                    data,
                    ..
                }) => {
                    ensure!(data == payload, "wrong reply");
                    round_trips.push(now - tag);
                    outstanding_count -= 1;
                }
                Event::Failed { reason, .. } => bail!("a call failed: {reason:?}"),
                _ => {}
            }
        }
        while now < end_time && outstanding_count < depth {
            client.call(
                server,
                &payload[..],
                SendOptions {
                    tag: now,
                    ..SendOptions::default()
                },
            )?;
            outstanding_count += 1;
        }
        if outstanding_count == 0 {
            round_trips.sort_unstable();
            return Ok((
                round_trips.len() as u64 * 1_000_000_000 / DURATION_NS,
                round_trips[round_trips.len() / 2],
            ));
        }
        client.wait(None);
        client.poll_events(&mut events, EVENT_BATCH_LENGTH);
    }
}

fn main() -> Result<()> {
    namespace::acquire_privileges()?;
    Namespace::create()?.enter()?;
    let servers: [(&str, Server); 3] = [
        ("poll", serve_polling),
        ("blocking", serve_blocking),
        ("tower on tokio", serve_tower),
    ];
    for (name, serve) in servers {
        let link = RingLink::create(1, 1)?;
        let bind =
            |address, side| Poller::bind_ring(address, &Config::default(), &link.get_path(), side);
        let (mut client, server) = (
            bind("127.0.0.1:7000", Side::Host)?.remove(0),
            bind(SERVER, Side::Network)?.remove(0),
        );
        let thread = std::thread::spawn(move || serve(server));
        // The first call waits for the end of the start-up silence.
        measure_calls(&mut client, 1, 32)?;
        let (_, round_trip_ns) = measure_calls(&mut client, 1, 700)?;
        let (rate_at_32, _) = measure_calls(&mut client, 1024, 32)?;
        let (rate_at_700, _) = measure_calls(&mut client, 1024, 700)?;
        println!(
            "{name}: unloaded round trip {round_trip_ns} ns; calls/s at depth 1,024: {rate_at_32} of 32 bytes, {rate_at_700} of 700 bytes"
        );
        client.send(tframe::resolve(SERVER)?, b"", SendOptions::default())?;
        while !thread.is_finished() {
            client.wait(Some(Duration::from_millis(1)));
            client.poll_events(&mut Vec::new(), usize::MAX);
        }
        thread.join().expect("the server panicked")?;
    }
    Ok(())
}
