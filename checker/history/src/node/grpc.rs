//! Streaming RPCs over HTTP/2, through the `tframe proxy` of the process's host. It uses no code of the library.
//!
//! They are recorded as streams. The server reads the whole request before it responds.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::ensure;
use bytes::{Buf, Bytes, BytesMut};
use fastrand::Rng;
use h2::client::SendRequest;
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use http::{HeaderMap, Request, Response};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Node;
use super::streams::{
    MAX_OPEN_STREAMS, draw_message_count, generate_messages, record_step, sleep_rarely,
};
use crate::record::{REPLY_BIT, Step, StreamStep, VIRTUAL_HOST};

/// As in `checker/tframe_checker/history/proxy.py`.
const BACKEND_ADDRESS: &str = "127.0.0.1:9000";
const PROXY_ADDRESS: &str = "127.0.0.1:9001";
const CONTENT_TYPE: (&str, &str) = ("content-type", "application/grpc");
const ID_HEADER: &str = "stream-id";
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

fn encode_message(message: Vec<u8>) -> Bytes {
    [&[0][..], &(message.len() as u32).to_be_bytes(), &message]
        .concat()
        .into()
}

/// Sends one direction. Returns whether it has ended regularly, with `trailers` if there are any.
async fn send_messages(
    node: &Node,
    id: u64,
    sender: &mut SendStream<Bytes>,
    trailers: Option<HeaderMap>,
) -> bool {
    let mut random = Rng::with_seed(!id);
    let count = draw_message_count(&mut random, id);
    let result = async {
        for message in generate_messages(node, id).take(count as usize) {
            sleep_rarely(&mut random).await;
            sender.send_data(encode_message(message), false)?;
        }
        if random.u8(..10) == 0 {
            record_step(node, id, StreamStep::DropSender);
            sleep(Duration::from_millis(random.u64(..5))).await;
            sender.send_reset(h2::Reason::CANCEL);
            return Ok(false);
        }
        record_step(node, id, StreamStep::Finish { count });
        match trailers {
            Some(trailers) => sender.send_trailers(trailers)?,
            None => sender.send_data(Bytes::new(), true)?,
        }
        record_step(node, id, StreamStep::Submitted);
        Ok::<_, h2::Error>(true)
    };
    (result.await)
        .inspect_err(|_| record_step(node, id, StreamStep::SendFailed))
        .unwrap_or(false)
}

/// Returns the last step of the direction, or the error that ended it.
async fn receive_messages(
    node: &Node,
    id: u64,
    mut body: RecvStream,
) -> anyhow::Result<StreamStep> {
    let (mut buffer, mut count) = (BytesMut::new(), 0);
    let mut messages = generate_messages(node, id).map(encode_message).peekable();
    while let Some(chunk) = body.data().await.transpose()? {
        body.flow_control().release_capacity(chunk.len())?;
        buffer.extend_from_slice(&chunk);
        while let Some(expected) = messages.next_if(|each| each.len() <= buffer.len()) {
            if !buffer.starts_with(&expected) {
                return Ok(StreamStep::WrongMessage);
            }
            buffer.advance(expected.len());
            count += 1;
        }
    }
    if id & REPLY_BIT != 0 {
        let trailers = body.trailers().await?.unwrap_or_default();
        ensure!(
            trailers
                .get("grpc-status")
                .is_some_and(|status| status == "0"),
            "{trailers:?}"
        );
    }
    Ok(match buffer.is_empty() {
        true => StreamStep::End { count },
        false => StreamStep::WrongMessage,
    })
}

/// Returns whether the direction has ended regularly.
fn record_end(node: &Node, id: u64, result: anyhow::Result<StreamStep>) -> bool {
    let step = result.unwrap_or_else(|error| {
        eprintln!("stream {id:#x}: {error}");
        StreamStep::ReceiveFailed
    });
    record_step(node, id, step);
    matches!(step, StreamStep::End { .. })
}

async fn serve_rpc(node: &Node, request: Request<RecvStream>, mut responder: SendResponse<Bytes>) {
    let header = request.headers().get(ID_HEADER);
    let id = header
        .and_then(|value| value.to_str().ok()?.parse().ok())
        .unwrap_or(0);
    record_step(node, id, StreamStep::Accept);
    if !record_end(
        node,
        id,
        receive_messages(node, id, request.into_body()).await,
    ) {
        return record_step(node, id | REPLY_BIT, StreamStep::DropSender);
    }
    let response = Response::builder()
        .header(CONTENT_TYPE.0, CONTENT_TYPE.1)
        .body(());
    let Ok(mut sender) = responder.send_response(response.expect("the header is valid"), false)
    else {
        return record_step(node, id | REPLY_BIT, StreamStep::SendFailed);
    };
    let trailers = HeaderMap::from_iter([(http::HeaderName::from_static("grpc-status"), 0.into())]);
    send_messages(node, id | REPLY_BIT, &mut sender, Some(trailers)).await;
}

async fn serve_connection(node: &'static Node, socket: TcpStream) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    let mut connection = h2::server::Builder::new()
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        // The default ends a connection on which many RPCs are cancelled at once.
        .max_pending_accept_reset_streams(usize::MAX)
        .handshake(socket)
        .await?;
    while let Some((request, responder)) = connection.accept().await.transpose()? {
        tokio::spawn(serve_rpc(node, request, responder));
    }
    Ok(())
}

async fn run_rpc(node: &Node, mut client: SendRequest<Bytes>) {
    let id = node.workload.allocate_id();
    record_step(node, id, StreamStep::Open { host: VIRTUAL_HOST });
    let request = Request::post(format!("http://{PROXY_ADDRESS}/history.History/Exchange"))
        .header(CONTENT_TYPE.0, CONTENT_TYPE.1)
        .header("te", "trailers")
        .header(ID_HEADER, id)
        .body(());
    let Ok((response, mut sender)) =
        client.send_request(request.expect("the head is valid"), false)
    else {
        return record_step(
            node,
            id,
            StreamStep::OpenFailed {
                is_undelivered: true,
            },
        );
    };
    if !send_messages(node, id, &mut sender, None).await {
        return record_step(node, id | REPLY_BIT, StreamStep::DropReceiver);
    }
    let result = async {
        let (head, body) = response.await?.into_parts();
        ensure!(
            !head.headers.contains_key("grpc-status"),
            "{:?}",
            head.headers
        );
        receive_messages(node, id | REPLY_BIT, body).await
    };
    record_end(node, id | REPLY_BIT, result.await);
}

async fn connect_client() -> anyhow::Result<SendRequest<Bytes>> {
    let socket = TcpStream::connect(PROXY_ADDRESS).await?;
    socket.set_nodelay(true)?;
    let (client, connection) = h2::client::Builder::new()
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .handshake(socket)
        .await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Runs until the process is killed.
pub async fn run_rpcs(node: &'static Node) -> anyhow::Result<()> {
    let listener = TcpListener::bind(BACKEND_ADDRESS).await?;
    node.recorder.append_record(0, Step::Ready);
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve_connection(node, socket));
        }
    });
    let (mut client, mut tasks) = (None::<SendRequest<Bytes>>, JoinSet::new());
    loop {
        sleep(Duration::from_secs(1) / node.options.streams_per_second).await;
        while tasks.try_join_next().is_some() {}
        client = match client {
            Some(client) => client.ready().await.ok(),
            None => connect_client().await.ok(),
        };
        if let Some(client) = &client
            && tasks.len() < MAX_OPEN_STREAMS
            && node.get_control().is_sending.load(Relaxed) != 0
        {
            tasks.spawn(run_rpc(node, client.clone()));
        }
    }
}
