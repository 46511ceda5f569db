//! Containers that do not allocate in steady state.

mod arena;
mod ipv4_map;
mod list_pool;
mod message_buffer;
mod number_set;
mod number_table;
mod prefetch;
mod queue;
mod range_set;
mod record_store;
mod timer_tree;

pub use arena::Arena;
pub use ipv4_map::{Ipv4Key, Ipv4Map};
pub use list_pool::{List, ListPool};
pub use message_buffer::{BufferPool, TRIM_INTERVAL_NS};
pub use number_set::NumberSet;
pub use number_table::NumberTable;
pub use prefetch::{
    prefetch_bytes, prefetch_element, prefetch_lines, prefetch_range, prefetch_value, select_lines,
};
pub use queue::Queue;
pub use range_set::RangeSet;
pub use record_store::{ExportedRecords, RecordId, RecordStore, StoredRecord};
pub use timer_tree::TimerTree;
