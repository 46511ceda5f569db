//! Tells a backend's proxy which connection at `--listen` an RPC came from, so that it can keep those clients apart.

use std::sync::Arc;

use http::{HeaderMap, HeaderName};

static NAME: HeaderName = HeaderName::from_static("tframe-client-index");
/// It bounds the backend connections of one peer. Further clients share them.
const INDEX_COUNT: u8 = 64;

/// Each connection has a reference to its index.
pub struct ClientIndexes(Vec<Arc<u8>>);

impl ClientIndexes {
    pub fn new() -> Self {
        Self((0..INDEX_COUNT).map(Arc::new).collect())
    }

    /// Returns the lowest index of those with the fewest connections.
    pub fn allocate_index(&self) -> Arc<u8> {
        let index = self.0.iter().min_by_key(|index| Arc::strong_count(index));
        index.expect("INDEX_COUNT is positive").clone()
    }
}

pub fn set_client_index(metadata: &mut HeaderMap, index: u8) {
    if index > 0 {
        metadata.insert(&NAME, u16::from(index).into());
    }
}

/// Returns 0 for a missing or invalid value.
pub fn get_client_index(metadata: &HeaderMap) -> u8 {
    let index = (metadata.get(&NAME)).and_then(|value| value.to_str().ok()?.parse().ok());
    index.filter(|&index| index < INDEX_COUNT).unwrap_or(0)
}
