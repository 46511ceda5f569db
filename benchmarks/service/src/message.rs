//! Requests, which tell the server what to do, and their replies.

use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

pub const SERVER_ADDRESS: &str = "192.0.2.2:7000";

/// The sizes and the cost of a call.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CallShape {
    pub request_bytes: usize,
    pub reply_bytes: usize,
    /// How long the server computes.
    pub service_us: u32,
}

impl CallShape {
    pub fn create_request(&self, key: u64) -> Bytes {
        let mut request = Vec::with_capacity(self.request_bytes);
        request.put_u64(key);
        request.put_u32(self.service_us);
        request.put_u32(self.reply_bytes as u32);
        request.resize(self.request_bytes, key as u8);
        request.into()
    }

    pub fn is_expected_reply(&self, key: u64, mut reply: &[u8]) -> bool {
        reply.len() == self.reply_bytes
            && reply.get_u64() == key
            && reply
                .iter()
                .fold(0, |difference, &byte| difference | (byte ^ key as u8))
                == 0
    }
}

/// Occupies the calling thread for the request's service time, and returns the reply.
pub fn compute_reply(mut request: &[u8]) -> Bytes {
    let key = request.get_u64();
    let end = Instant::now() + Duration::from_micros(request.get_u32().into());
    let mut reply = vec![key as u8; request.get_u32() as usize];
    reply[..8].copy_from_slice(&key.to_be_bytes());
    while Instant::now() < end {}
    reply.into()
}
