//! Request data that counts as unread while its reader still holds it.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::flow::RESERVED_BYTES;

type Guard = Box<dyn Send>;

/// Keeps a guard until the reader drops the frame, or until the body drops this, which it does at its next poll.
///
/// A reader that passes a frame on, as the proxy does, has not read it until its own receiver has taken it.
pub struct Loan(Arc<Mutex<Option<Guard>>>);

impl Drop for Loan {
    fn drop(&mut self) {
        // Under the lock, so that the body cannot continue while another thread is dropping the guard.
        *self.0.lock() = None;
    }
}

struct LentData {
    data: Bytes,
    _loan: Loan,
}

impl AsRef<[u8]> for LentData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Returns the data for the reader, and the body's loan. Data that fits a stream's reserve needs none.
pub fn lend_data(data: Bytes, guard: impl Send + 'static) -> (Bytes, Option<Loan>) {
    if data.len() <= RESERVED_BYTES as usize {
        return (data, None);
    }
    let loan = Loan(Arc::new(Mutex::new(Some(Box::new(guard)))));
    let _loan = Loan(loan.0.clone());
    (Bytes::from_owner(LentData { data, _loan }), Some(loan))
}
