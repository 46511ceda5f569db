//! A server and a client, with errors, deadlines and a drain: `cargo run --example echo`.

use std::time::Duration;

use tframe::{Config, Delivery, Endpoint, Failure, SendError};

async fn serve_requests(server: Endpoint) -> Result<(), SendError> {
    // `None` follows the end of the drain.
    while let Some(request) = server.recv().await {
        match &request.data[..] {
            b"slow" => {
                let server = server.clone();
                // Long work stops when its caller cancels, is gone or reaches its deadline.
                tokio::spawn(async move { server.wait_for_cancellation(&request).await });
            }
            // The refusal of one reply fails its call, and must not end the server.
            _ => _ = server.reply_when_ready(&request, &request.data).await,
        }
    }
    match server.is_superseded() {
        true => Err(SendError::Superseded),
        false => Ok(()),
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    // Without `tcp_only`, the endpoint frames its messages, and needs two capabilities or the daemon.
    let config = Config {
        tcp_only: true,
        ..Config::default()
    };
    let server = Endpoint::bind("127.0.0.1:0", &config)?;
    let address = server.get_info().address;
    let serving = tokio::spawn(serve_requests(server.clone()));

    let client = Endpoint::bind_client(address, &config)?;
    // The first `?` is a refusal, which has sent nothing. The second is the outcome.
    assert_eq!(client.call(address, b"ping")?.await?, "ping");

    let short_timeout_client = client.with_timeout(Duration::from_millis(100));
    match short_timeout_client.call(address, b"slow")?.await {
        Ok(reply) => println!("reply: {reply:?}"),
        Err(Failure {
            reason,
            delivery: Delivery::No,
        }) => println!("{reason}: safe to repeat"),
        Err(Failure { reason, .. }) => println!("{reason}: repeat only if idempotent"),
    }

    // Peers stop sending, and accepted requests get up to 30 s.
    server.shut_down(Duration::from_secs(30)).await;
    Ok(serving.await??)
}

#[test]
fn example_runs_and_equals_the_start_of_the_library_page() {
    main().unwrap();
    let (_, program) = include_str!("echo.rs").split_once("\n\n").unwrap();
    let (program, _) = program.split_once("\n#[test]").unwrap();
    let page = std::fs::read_to_string("../../docs/library.md").unwrap();
    assert!(
        page.contains(program),
        "docs/library.md has another program"
    );
}
