//! The field `grpc-timeout`, and the deadline that it stands for.

use std::time::Duration;

use http::{HeaderMap, HeaderName, HeaderValue};
use tokio::time::Instant;
use tonic::Status;

static NAME: HeaderName = HeaderName::from_static("grpc-timeout");
const MAX_COUNT: u128 = 99_999_999;
const UNITS: [(u8, Duration); 6] = [
    (b'n', Duration::from_nanos(1)),
    (b'u', Duration::from_micros(1)),
    (b'm', Duration::from_millis(1)),
    (b'S', Duration::from_secs(1)),
    (b'M', Duration::from_secs(60)),
    (b'H', Duration::from_secs(3600)),
];

/// Returns the value of `grpc-timeout`: at most eight digits, and a unit.
pub fn parse_timeout(headers: &HeaderMap) -> Result<Option<Duration>, Status> {
    let Some(value) = headers.get(&NAME) else {
        return Ok(None);
    };
    let parse_value = || {
        let (symbol, digits) = value.as_bytes().split_last()?;
        let &(_, unit) = UNITS.iter().find(|unit| unit.0 == *symbol)?;
        let is_valid = digits.len() <= 8 && digits.iter().all(u8::is_ascii_digit);
        let count: u32 = str::from_utf8(digits).ok()?.parse().ok()?;
        is_valid.then(|| unit * count)
    };
    match parse_value() {
        Some(timeout) => Ok(Some(timeout)),
        None => Err(Status::invalid_argument(format!(
            "grpc-timeout = {value:?} is not 1 to 8 digits and one of the units H, M, S, m, u and n"
        ))),
    }
}

/// Sets `grpc-timeout`, rounded up in the finest unit that needs at most eight digits.
pub fn set_timeout(headers: &mut HeaderMap, timeout: Duration) {
    let encode_value = |&(symbol, unit): &(u8, Duration)| {
        let count = timeout.as_nanos().div_ceil(unit.as_nanos());
        (count <= MAX_COUNT).then(|| format!("{count}{}", char::from(symbol)))
    };
    let text = (UNITS.iter().find_map(encode_value)).unwrap_or_else(|| format!("{MAX_COUNT}H"));
    let value = HeaderValue::try_from(text).expect("the text is ASCII");
    headers.insert(&NAME, value);
}

/// Completes at `deadline`, and never without one.
pub async fn wait_for_deadline(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}
