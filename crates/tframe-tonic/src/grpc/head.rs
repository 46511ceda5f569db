//! The encoding of metadata, and of the heads of requests and responses.

use std::cell::RefCell;
use std::hash::BuildHasher;

use bytes::{Buf, BufMut, Bytes};
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use rustc_hash::FxBuildHasher;
use tonic::Status;
use tonic::body::Body;

/// The limit of one block of headers or trailers, counted as HTTP/2 does: 32 bytes more per field.
const MAX_METADATA_BYTES: usize = 60 << 10;
const FIELD_OVERHEAD_BYTES: usize = 32;
/// The longest encoding of a response's head.
pub const MAX_HEAD_BYTES: usize = MAX_METADATA_BYTES + 3;

const PATH_CACHE_LENGTH: usize = 64;
const MAX_CACHED_PATH_BYTES: usize = 256;

const END_TAG: u8 = 0;
const LITERAL_TAG: u8 = 1;
const FIRST_TABLE_TAG: u8 = 2;

const fn create_entry(
    name: &'static str,
    value: Option<&'static str>,
) -> (HeaderName, Option<HeaderValue>) {
    let name = HeaderName::from_static(name);
    match value {
        Some(value) => (name, Some(HeaderValue::from_static(value))),
        None => (name, None),
    }
}

/// The fields that a tag stands for. Without a value here, the value follows the tag.
static TABLE: [(HeaderName, Option<HeaderValue>); 10] = [
    create_entry("content-type", Some("application/grpc")),
    create_entry("te", Some("trailers")),
    create_entry("grpc-status", Some("0")),
    create_entry("grpc-status", None),
    create_entry("grpc-timeout", None),
    create_entry("grpc-message", None),
    create_entry("grpc-encoding", None),
    create_entry("grpc-accept-encoding", None),
    create_entry("user-agent", None),
    create_entry("authorization", None),
];

fn report_malformed(part: &str) -> Status {
    Status::internal(format!("the peer sent a malformed {part}"))
}

fn add_field_size(size: &mut usize, name: &HeaderName, value: &HeaderValue) -> Result<(), Status> {
    *size += name.as_str().len() + value.len() + FIELD_OVERHEAD_BYTES;
    match *size <= MAX_METADATA_BYTES {
        true => Ok(()),
        false => Err(Status::resource_exhausted(format!(
            "metadata exceeds the limit of {MAX_METADATA_BYTES} bytes"
        ))),
    }
}

/// `text` has at most `MAX_METADATA_BYTES`, or is a path, which `http` limits to 65,534 bytes.
fn put_text(buffer: &mut Vec<u8>, text: &[u8]) {
    buffer.put_u16(text.len() as u16);
    buffer.put_slice(text);
}

fn take_text<'a>(data: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::from(data.try_get_u16().ok()?);
    data.split_off(..length)
}

/// Applies `decode` to the start of `data`, and removes what it has read. Splitting `data` would change its
/// reference count for every field.
fn take_prefix<T>(data: &mut Bytes, decode: impl FnOnce(&mut &[u8]) -> T) -> T {
    let mut rest = &data[..];
    let result = decode(&mut rest);
    data.advance(data.len() - rest.len());
    result
}

/// A path is copied and validated only if it is not in a direct-mapped cache.
fn parse_path(text: &[u8]) -> Option<PathAndQuery> {
    thread_local! {
        static CACHE: RefCell<[Option<PathAndQuery>; PATH_CACHE_LENGTH]> =
            const { RefCell::new([const { None }; PATH_CACHE_LENGTH]) };
    }
    let parse_text = || PathAndQuery::try_from(text).ok();
    if text.len() > MAX_CACHED_PATH_BYTES {
        return parse_text();
    }
    CACHE.with_borrow_mut(|cache| {
        let entry = &mut cache[FxBuildHasher.hash_one(text) as usize % PATH_CACHE_LENGTH];
        if (entry.as_ref()).is_none_or(|path| path.as_str().as_bytes() != text) {
            *entry = parse_text();
        }
        entry.clone()
    })
}

pub fn put_metadata(buffer: &mut Vec<u8>, metadata: &HeaderMap) -> Result<(), Status> {
    let mut size = 0;
    for (name, value) in metadata {
        add_field_size(&mut size, name, value)?;
        let index = TABLE.iter().position(|entry| {
            entry.0 == name && entry.1.as_ref().is_none_or(|other| other == value)
        });
        buffer.put_u8(index.map_or(LITERAL_TAG, |index| FIRST_TABLE_TAG + index as u8));
        if index.is_none() {
            put_text(buffer, name.as_ref());
        }
        if index.is_none_or(|index| TABLE[index].1.is_none()) {
            put_text(buffer, value.as_bytes());
        }
    }
    buffer.put_u8(END_TAG);
    Ok(())
}

fn take_field(tag: u8, data: &mut &[u8]) -> Option<(HeaderName, HeaderValue)> {
    let (name, value) = match tag {
        LITERAL_TAG => (HeaderName::from_bytes(take_text(data)?).ok()?, None),
        _ => TABLE.get(usize::from(tag - FIRST_TABLE_TAG))?.clone(),
    };
    // A copy, because metadata can outlive the message's buffer by far.
    let value = value.or_else(|| HeaderValue::from_bytes(take_text(data)?).ok())?;
    Some((name, value))
}

pub fn take_metadata(data: &mut Bytes) -> Result<HeaderMap, Status> {
    let (mut metadata, mut size) = (HeaderMap::new(), 0);
    loop {
        let field = match data.try_get_u8() {
            Ok(END_TAG) => return Ok(metadata),
            Ok(tag) => take_prefix(data, |data| take_field(tag, data)),
            Err(_) => None,
        };
        let (name, value) = field.ok_or_else(|| report_malformed("metadata field"))?;
        add_field_size(&mut size, &name, &value)?;
        metadata.append(name, value);
    }
}

pub fn put_request_head(buffer: &mut Vec<u8>, head: &http::request::Parts) -> Result<(), Status> {
    let path = head.uri.path_and_query().map_or("/", PathAndQuery::as_str);
    put_text(buffer, path.as_bytes());
    put_metadata(buffer, &head.headers)
}

pub fn take_request_head(data: &mut Bytes) -> Result<http::Request<Body>, Status> {
    let path = take_prefix(data, |data| {
        parse_path(take_text(data).filter(|path| path.starts_with(b"/"))?)
    });
    let mut request = http::Request::new(Body::empty());
    *request.method_mut() = http::Method::POST;
    *request.version_mut() = http::Version::HTTP_2;
    *request.uri_mut() = path.ok_or_else(|| report_malformed("method path"))?.into();
    *request.headers_mut() = take_metadata(data)?;
    Ok(request)
}

pub fn put_response_head(buffer: &mut Vec<u8>, head: &http::response::Parts) -> Result<(), Status> {
    buffer.put_u16(head.status.as_u16());
    put_metadata(buffer, &head.headers)
}

pub fn take_response_head(data: &mut Bytes) -> Result<http::Response<()>, Status> {
    let status = (data.try_get_u16().ok()).and_then(|code| StatusCode::from_u16(code).ok());
    let mut response = http::Response::new(());
    *response.status_mut() = status.ok_or_else(|| report_malformed("HTTP status"))?;
    *response.version_mut() = http::Version::HTTP_2;
    *response.headers_mut() = take_metadata(data)?;
    Ok(response)
}
