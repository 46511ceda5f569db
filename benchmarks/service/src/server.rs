//! The servers under test, written as the documentation shows them, with default settings.

use std::convert::Infallible;
use std::future::ready;

use anyhow::Result;
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tframe::{
    Config, Endpoint, Event, Handler, MessageId, MessageView, Poller, Received, SendError,
    SendOptions,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::message::{SERVER_ADDRESS, compute_reply};

const SERVE_CONCURRENCY: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Interface {
    /// `Endpoint::recv` and `reply_when_ready`.
    Loop,
    Serve,
    Poller,
    Tonic,
    /// Length-prefixed messages on kernel TCP, with one connection per outstanding call.
    Tcp,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ServerOptions {
    pub interface: Interface,
    pub tcp_only: bool,
}

impl ServerOptions {
    pub fn create_config(&self) -> Config {
        Config {
            tcp_only: self.tcp_only,
            ..Config::default()
        }
    }
}

pub fn run_server(options: ServerOptions) -> Result<()> {
    let config = options.create_config();
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(async {
            match options.interface {
                Interface::Loop => {
                    let server = Endpoint::bind(SERVER_ADDRESS, &config)?;
                    while let Some(request) = server.recv().await {
                        server
                            .reply_when_ready(&request, &compute_reply(&request.data))
                            .await?;
                    }
                    Ok(())
                }
                Interface::Serve => {
                    let service = tower::service_fn(|request: Received| {
                        ready(Ok::<_, Infallible>(compute_reply(&request.data)))
                    });
                    Ok(Endpoint::bind(SERVER_ADDRESS, &config)?
                        .serve(service, SERVE_CONCURRENCY)
                        .await?)
                }
                Interface::Poller => run_poller(&config),
                Interface::Tonic => crate::grpc::serve_calls().await,
                Interface::Tcp => {
                    let listener = TcpListener::bind(SERVER_ADDRESS).await?;
                    loop {
                        tokio::spawn(serve_connection(Connection::new(
                            listener.accept().await?.0,
                        )?));
                    }
                }
            }
        })
}

#[derive(Default)]
struct Replier {
    refused: Vec<(MessageId, Bytes)>,
}

impl Handler for Replier {
    fn handle_message(&mut self, mut request: MessageView<'_>) {
        let reply = compute_reply(request.data);
        if request.reply(&reply, SendOptions::default()) == Err(SendError::Backpressure) {
            self.refused.push((request.get_id(), reply));
        }
    }

    fn handle_event(&mut self, _: Event) {}
}

fn run_poller(config: &Config) -> Result<()> {
    let mut poller = Poller::bind(SERVER_ADDRESS, config)?.remove(0);
    let mut replier = Replier::default();
    while !poller.is_closed() {
        poller.wait_with(None, &mut replier);
        replier.refused.retain(|(id, data)| {
            poller.reply(*id, data, SendOptions::default()) == Err(SendError::Backpressure)
        });
    }
    Ok(())
}

/// A kernel TCP connection that carries length-prefixed messages.
pub struct Connection(BufReader<TcpStream>);

impl Connection {
    pub fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(BufReader::new(stream)))
    }

    pub async fn write_message(&mut self, message: Bytes) -> Result<()> {
        let prefix = (message.len() as u32).to_be_bytes();
        Ok(self
            .0
            .get_mut()
            .write_all_buf(&mut Buf::chain(&prefix[..], message))
            .await?)
    }

    pub async fn read_message(&mut self) -> Result<Bytes> {
        let length = self.0.read_u32().await? as usize;
        let mut message = Vec::with_capacity(length);
        while message.len() < length {
            anyhow::ensure!(
                self.0.read_buf(&mut message).await? > 0,
                "the connection closed inside a message"
            );
        }
        Ok(message.into())
    }
}

async fn serve_connection(mut connection: Connection) -> Result<()> {
    loop {
        let request = connection.read_message().await?;
        connection.write_message(compute_reply(&request)).await?;
    }
}
