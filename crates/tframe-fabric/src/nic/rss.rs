//! Receive-side scaling.

use std::net::SocketAddrV4;

use crate::{NicConfig, RssFields, RssKey};

/// The first 16 bytes of each 40-byte key, which are all that 12 bytes of input use.
const MICROSOFT_KEY: u128 = 0x6d5a_56da_255b_0ec2_4167_253d_43a3_8fb0;
const SYMMETRIC_KEY: u128 = 0x6d5a_6d5a_6d5a_6d5a_6d5a_6d5a_6d5a_6d5a;

const INDIRECTION_TABLE_LEN: usize = 128;

/// The Toeplitz hash and a round-robin indirection table of 128 entries.
#[derive(Clone, Debug)]
pub struct Rss {
    /// The hash is linear, so it is the XOR of one entry per input byte.
    byte_hashes: Box<[[u32; 256]; 12]>,
    queues: [u8; INDIRECTION_TABLE_LEN],
}

impl Rss {
    /// Builds the tables for `rss_key`, `rss_fields` and `rss_queues`.
    pub fn new(config: &NicConfig) -> Self {
        let key = match config.rss_key {
            RssKey::Microsoft => MICROSOFT_KEY,
            RssKey::Symmetric => SYMMETRIC_KEY,
        };
        let input_len = match config.rss_fields {
            RssFields::AddressesAndPorts => 12,
            RssFields::Addresses => 8,
        };
        let mut byte_hashes = Box::new([[0; 256]; 12]);
        for (position, hashes) in byte_hashes.iter_mut().enumerate().take(input_len) {
            for (byte, hash) in hashes.iter_mut().enumerate() {
                for bit in (0..8).filter(|bit| byte & (0x80 >> bit) != 0) {
                    *hash ^= (key << (position * 8 + bit) >> 96) as u32;
                }
            }
        }
        Self {
            byte_hashes,
            queues: std::array::from_fn(|index| (index % config.rss_queues) as u8),
        }
    }

    /// Returns the hash of a received packet.
    #[inline]
    pub fn get_hash(&self, source: SocketAddrV4, destination: SocketAddrV4) -> u32 {
        let mut input = [0; 12];
        input[..4].copy_from_slice(&source.ip().octets());
        input[4..8].copy_from_slice(&destination.ip().octets());
        input[8..10].copy_from_slice(&source.port().to_be_bytes());
        input[10..].copy_from_slice(&destination.port().to_be_bytes());
        let tables = self.byte_hashes.iter();
        tables
            .zip(input)
            .fold(0, |hash, (hashes, byte)| hash ^ hashes[usize::from(byte)])
    }

    /// Returns the receive queue of a hash.
    #[inline]
    pub fn get_queue(&self, hash: u32) -> usize {
        usize::from(self.queues[hash as usize % INDIRECTION_TABLE_LEN])
    }
}
