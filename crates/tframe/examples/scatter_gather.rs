//! A scatter-gather query service: `cargo run --release --example scatter_gather`.
//!
//! Four shards each hold a part of a sales table. A coordinator sends a query to all of them and
//! adds up the answers that arrive before its deadline. Everything runs in this process, on
//! loopback: framed if the process has the capabilities for it, and on kernel TCP otherwise.

use std::convert::Infallible;
use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tframe::{BindError, Config, Endpoint, Received};

const SHARD_COUNT: u64 = 4;
const ROW_COUNT: u64 = 100_000;
const REGIONS: [&str; 3] = ["north", "south", "west"];

struct Sale {
    region: &'static str,
    amount: u64,
}

#[derive(Serialize, Deserialize)]
struct Query {
    region: String,
    /// A shard that delays its answer, to demonstrate the deadline.
    slow_shard: Option<u64>,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Totals {
    shard_count: u64,
    row_count: u64,
    amount: u64,
}

fn create_sale(row_index: u64) -> Sale {
    Sale {
        region: REGIONS[row_index as usize % REGIONS.len()],
        amount: row_index % 1000,
    }
}

/// Binds a free port on loopback, without framing if the process has no privileges.
fn bind_endpoint() -> Result<Endpoint, BindError> {
    match Endpoint::bind("127.0.0.1:0", &Config::default()) {
        Err(BindError::MissingCapability) => Endpoint::bind(
            "127.0.0.1:0",
            &Config {
                tcp_only: true,
                ..Config::default()
            },
        ),
        result => result,
    }
}

async fn answer_query(shard_index: u64, sales: &[Sale], request: &[u8]) -> Result<Totals, String> {
    let query: Query = serde_json::from_slice(request).map_err(|error| error.to_string())?;
    if query.slow_shard == Some(shard_index) {
        // `serve` drops this future when the caller's deadline passes.
        tokio::time::sleep(Duration::from_secs(60)).await;
    }
    let matches = sales.iter().filter(|sale| sale.region == query.region);
    Ok(Totals {
        shard_count: 1,
        row_count: matches.clone().count() as u64,
        amount: matches.map(|sale| sale.amount).sum(),
    })
}

async fn serve_shard(endpoint: Endpoint, shard_index: u64) {
    let row_indices = (shard_index..ROW_COUNT).step_by(SHARD_COUNT as usize);
    let sales: Arc<[Sale]> = row_indices.map(create_sale).collect();
    let service = tower::service_fn(move |request: Received| {
        let sales = sales.clone();
        async move {
            let answer = answer_query(shard_index, &sales, &request.data).await;
            Ok::<_, Infallible>(serde_json::to_vec(&answer).expect("the answer is serializable"))
        }
    });
    endpoint
        .serve(service, 1024)
        .await
        .expect("answers are short");
}

fn start_shards() -> Result<Vec<SocketAddr>, BindError> {
    let start_shard = |shard_index| {
        let endpoint = bind_endpoint()?;
        let address = endpoint.get_info().address;
        tokio::spawn(serve_shard(endpoint, shard_index));
        Ok(address)
    };
    (0..SHARD_COUNT).map(start_shard).collect()
}

async fn run_query(
    coordinator: &Endpoint,
    shards: &[SocketAddr],
    query: &Query,
) -> Result<Totals, Box<dyn Error>> {
    let request = serde_json::to_vec(query)?;
    // `call` returns at once, so all requests are in flight before the first `await`.
    let calls = shards
        .iter()
        .map(|&shard| coordinator.call(shard, &request[..]));
    let calls = calls.collect::<Result<Vec<_>, _>>()?;
    let mut totals = Totals::default();
    for (shard, outcome) in shards
        .iter()
        .zip(futures_util::future::join_all(calls).await)
    {
        match outcome {
            Ok(reply) => {
                let part = serde_json::from_slice::<Result<Totals, String>>(&reply)??;
                totals.shard_count += part.shard_count;
                totals.row_count += part.row_count;
                totals.amount += part.amount;
            }
            Err(failure) => println!("shard {shard}: {failure}"),
        }
    }
    Ok(totals)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let shards = start_shards()?;
    let coordinator = bind_endpoint()?;
    println!(
        "{SHARD_COUNT} shards, {ROW_COUNT} rows, device: {}",
        coordinator.get_info().device
    );
    println!("The first query includes the 300 ms start-up silence. The last has a slow shard.");
    let queries = REGIONS
        .map(|region| (region, None, 5000))
        .into_iter()
        .chain([("north", Some(2), 200)]);
    for (region, slow_shard, timeout_ms) in queries {
        let coordinator = coordinator.with_timeout(Duration::from_millis(timeout_ms));
        let query = Query {
            region: region.into(),
            slow_shard,
        };
        let start_time = Instant::now();
        let Totals {
            shard_count,
            row_count,
            amount,
        } = run_query(&coordinator, &shards, &query).await?;
        let elapsed = start_time.elapsed();
        println!(
            "{region}: {row_count} rows, amount {amount}, from {shard_count} shards in {elapsed:.1?}"
        );
    }
    coordinator.shut_down(Duration::from_secs(1)).await;
    Ok(())
}

#[tokio::test]
async fn gathered_totals_equal_those_of_the_whole_table() {
    let shards = start_shards().unwrap();
    let query = Query {
        region: "south".into(),
        slow_shard: None,
    };
    let totals = run_query(&bind_endpoint().unwrap(), &shards, &query)
        .await
        .unwrap();
    let amount = (1..ROW_COUNT)
        .step_by(3)
        .map(|row_index| row_index % 1000)
        .sum();
    assert_eq!(
        totals,
        Totals {
            shard_count: SHARD_COUNT,
            row_count: ROW_COUNT / 3,
            amount
        }
    );
}
