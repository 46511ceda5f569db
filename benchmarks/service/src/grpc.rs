//! One unary tonic method on raw bytes, so that the baseline pays for no serialization.

use std::convert::Infallible;
use std::future::ready;

use anyhow::Result;
use bytes::{Buf, BufMut, Bytes};
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::codegen::http;
use tonic::transport::{Channel, Server};
use tonic::{Request, Response, Status};

use crate::message::{SERVER_ADDRESS, compute_reply};

struct RawCodec;

impl Codec for RawCodec {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for RawCodec {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, item: Bytes, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        buffer.put(item);
        Ok(())
    }
}

impl Decoder for RawCodec {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }
}

pub async fn serve_calls() -> Result<()> {
    let method = tower::service_fn(|request: Request<Bytes>| {
        ready(Ok(Response::new(compute_reply(request.get_ref()))))
    });
    let service = tower::service_fn(
        move |request: http::Request<tonic::body::Body>| async move {
            Ok::<_, Infallible>(
                tonic::server::Grpc::new(RawCodec)
                    .unary(method, request)
                    .await,
            )
        },
    );
    Ok(Server::builder()
        .tcp_nodelay(true)
        .serve(SERVER_ADDRESS.parse()?, service)
        .await?)
}

pub fn create_channel() -> Result<Channel> {
    Ok(Channel::from_shared(format!("http://{SERVER_ADDRESS}"))?.connect_lazy())
}

pub async fn make_call(channel: Channel, request: Bytes) -> Result<Bytes> {
    let mut client = tonic::client::Grpc::new(channel);
    client.ready().await?;
    let path = http::uri::PathAndQuery::from_static("/benchmark/Call");
    Ok(client
        .unary(Request::new(request), path, RawCodec)
        .await?
        .into_inner())
}
