//! Length-prefixed calls on one tokio TCP connection, with one write per scheduler turn.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use slab::Slab;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, oneshot};

use crate::echo::get_reply;

const READ_BYTES: usize = 64 << 10;

fn write_frame(output: &mut Vec<u8>, call_index: u32, payload: &[u8]) {
    output.put_u32(payload.len() as u32);
    output.put_u32(call_index);
    output.put_slice(payload);
}

fn split_frame(input: &mut BytesMut) -> Option<(u32, Bytes)> {
    let length = 8 + input.get(..4)?.get_u32() as usize;
    let mut frame = (input.len() >= length).then(|| input.split_to(length))?;
    frame.advance(4);
    Some((frame.get_u32(), frame.freeze()))
}

pub async fn serve_connections(address: SocketAddr) -> Result<()> {
    let listener = TcpListener::bind(address).await?;
    loop {
        tokio::spawn(serve_connection(listener.accept().await?.0));
    }
}

async fn serve_connection(mut stream: TcpStream) -> Result<()> {
    stream.set_nodelay(true)?;
    let (mut input, mut output) = (BytesMut::with_capacity(READ_BYTES), Vec::new());
    while stream.read_buf(&mut input).await? > 0 {
        while let Some((call_index, request)) = split_frame(&mut input) {
            write_frame(&mut output, call_index, get_reply(&request));
        }
        stream.write_all(&output).await?;
        output.clear();
        input.reserve(READ_BYTES);
    }
    Ok(())
}

#[derive(Default)]
struct Calls {
    output: Vec<u8>,
    pending: Slab<oneshot::Sender<Bytes>>,
}

#[derive(Default)]
pub struct TcpCaller {
    calls: Mutex<Calls>,
    has_output: Notify,
}

impl TcpCaller {
    pub async fn connect(address: SocketAddr) -> Result<Arc<Self>> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let (caller, (reader, writer)) = (Arc::<Self>::default(), stream.into_split());
        tokio::spawn(caller.clone().read_replies(reader));
        tokio::spawn(caller.clone().write_requests(writer));
        Ok(caller)
    }

    pub async fn make_call(&self, request: &[u8]) -> Result<Bytes> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut calls = self.calls.lock().unwrap();
            if calls.output.is_empty() {
                self.has_output.notify_one();
            }
            let call_index = calls.pending.insert(sender) as u32;
            write_frame(&mut calls.output, call_index, request);
        }
        Ok(receiver.await?)
    }

    async fn write_requests(self: Arc<Self>, mut writer: OwnedWriteHalf) -> Result<()> {
        let mut output = Vec::new();
        loop {
            self.has_output.notified().await;
            std::mem::swap(&mut output, &mut self.calls.lock().unwrap().output);
            writer.write_all(&output).await?;
            output.clear();
        }
    }

    async fn read_replies(self: Arc<Self>, mut reader: OwnedReadHalf) -> Result<()> {
        let mut input = BytesMut::with_capacity(READ_BYTES);
        while reader.read_buf(&mut input).await? > 0 {
            while let Some((call_index, reply)) = split_frame(&mut input) {
                let sender = self
                    .calls
                    .lock()
                    .unwrap()
                    .pending
                    .remove(call_index as usize);
                _ = sender.send(reply);
            }
            if input.capacity() < READ_BYTES / 4 {
                input.reserve(READ_BYTES);
            }
        }
        Ok(())
    }
}
