//! A generated sales table, and the one query: the totals per region of the sales from a minimum amount.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::UInt64Type;
use arrow_array::{ArrayRef, RecordBatch, UInt64Array};
use tonic::Status;

pub const SHARD_COUNT: usize = 3;
pub const MAX_AMOUNT: u64 = 1000;
const ROW_COUNT: u64 = 30_000;
const REGION_COUNT: usize = 8;

pub struct Sale {
    region_index: usize,
    amount: u64,
}

/// Returns the rows of one shard, or with `None` the whole table.
pub fn create_sales(shard_index: Option<usize>) -> Vec<Sale> {
    let is_included = |row_index: &u64| {
        shard_index.is_none_or(|index| *row_index as usize % SHARD_COUNT == index)
    };
    let create_sale = |row_index| {
        let mut random = fastrand::Rng::with_seed(row_index);
        Sale {
            region_index: random.usize(..REGION_COUNT),
            amount: random.u64(..MAX_AMOUNT),
        }
    };
    (0..ROW_COUNT)
        .filter(is_included)
        .map(create_sale)
        .collect()
}

/// The amount of each region.
#[derive(Debug, Default, PartialEq)]
pub struct Totals([u64; REGION_COUNT]);

impl Totals {
    pub fn compute(sales: &[Sale], min_amount: u64) -> Self {
        let mut totals = Self::default();
        for sale in sales.iter().filter(|sale| sale.amount >= min_amount) {
            totals.0[sale.region_index] += sale.amount;
        }
        totals
    }

    pub fn add_batch(&mut self, batch: &RecordBatch) -> Result<(), Status> {
        let amounts = (batch.column_by_name("amount"))
            .and_then(|column| column.as_primitive_opt::<UInt64Type>())
            .filter(|column| column.len() == REGION_COUNT)
            .ok_or_else(|| {
                Status::data_loss(format!(
                    "the batch has no column amount with {REGION_COUNT} rows"
                ))
            })?;
        for (total, amount) in self.0.iter_mut().zip(amounts.values()) {
            *total += amount;
        }
        Ok(())
    }

    pub fn to_batch(&self) -> RecordBatch {
        let amounts: ArrayRef = Arc::new(UInt64Array::from(self.0.to_vec()));
        RecordBatch::try_from_iter([("amount", amounts)]).expect("the batch has one column")
    }
}
