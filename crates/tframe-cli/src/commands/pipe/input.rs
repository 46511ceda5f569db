//! Reads and parses standard input on its own thread.

use std::borrow::Cow;
use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Read};
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, sync_channel};
use std::task::Waker;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use serde::Deserialize;
use serde_json::value::RawValue;
use tframe::{Bytes, Nanos};

const DEFAULT_TIMEOUT_MS: f64 = 5000.0;
const MAX_TIMEOUT_MS: f64 = 86_400_000.0;
/// Limit on the decoded length of `id` and `to`, which are kept until the outcome.
const MAX_FIELD_BYTES: usize = 1024;
/// Bytes kept from each end of an overlong line, to find its `id`.
const OVERLONG_END_BYTES: usize = 8 * MAX_FIELD_BYTES;
const READ_BUFFER_BYTES: usize = 256 << 10;

/// The JSON text of a number or string, echoed in the outcome.
pub type Id = Box<RawValue>;

/// The reader thread's output.
pub type Batches = Receiver<io::Result<Vec<Line>>>;

/// The `to` field.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    /// `IP:PORT`.
    Address(SocketAddr),
    /// A peer's name or `HOST:PORT`.
    Text(Box<str>),
    /// `HOST:PORT` after its look-up. The first of `addresses` is in use.
    Resolved {
        host: Box<str>,
        addresses: Vec<SocketAddr>,
    },
}

/// What an input line asks for.
#[derive(Debug)]
pub enum Request {
    /// Send a message.
    Send {
        id: Id,
        to: Target,
        data: Bytes,
        timeout_ns: Nanos,
        is_fail_fast: bool,
    },
    /// A send whose line is too long to hold a message within the limit.
    TooLarge { id: Id },
    /// Cancel the sends that have this `id`.
    Cancel { id: Id },
    /// Move one peer or all peers to kernel TCP, or back.
    ForceTcp { to: Option<Target>, enabled: bool },
    /// Replace every connection.
    Reconnect,
    /// Print the endpoint's status.
    Status,
    /// The line is invalid. `id` is set if the line is a send with a readable `id`.
    Invalid { id: Option<Id>, error: String },
}

/// A parsed input line.
#[derive(Debug)]
pub struct Line {
    /// Line number, from 1.
    pub number: u64,
    /// Its content.
    pub request: Request,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a JSON object with id, to and data")]
struct Fields<'a> {
    id: Option<Id>,
    #[serde(borrow)]
    to: Option<Text<'a>>,
    #[serde(borrow)]
    data: Option<Text<'a>>,
    timeout_ms: Option<f64>,
    fail_fast: Option<bool>,
    command: Option<Command>,
    enabled: Option<bool>,
}

/// A string that borrows from the line unless it has escapes; `Option<Cow>` would always copy.
#[derive(Deserialize)]
#[serde(transparent)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Command {
    Cancel,
    ForceTcp,
    Reconnect,
    Status,
}

/// Starts the reader thread, which reads no further input once the returned `PipeWriter` is dropped.
///
/// The channel closes after the last complete line that was read, or after a read error.
pub fn spawn_reader(max_message_bytes: usize, waker: Waker) -> io::Result<(Batches, PipeWriter)> {
    let (sender, receiver) = sync_channel(2);
    let (stop_reader, stop_writer) = io::pipe()?;
    std::thread::spawn(move || {
        let input = StandardInput {
            stop_reader,
            is_stopped: false,
        };
        let mut reader = LineReader::new(input, max_message_bytes);
        while let Some(batch) = reader.read_batch().transpose() {
            let failed = batch.is_err();
            if reader.input.get_ref().is_stopped || sender.send(batch).is_err() || failed {
                break;
            }
            waker.wake_by_ref();
        }
        drop(sender);
        waker.wake();
    });
    Ok((receiver, stop_writer))
}

/// Blocking reads of standard input. Another process may have set `O_NONBLOCK` on it.
struct StandardInput {
    /// Reads fail once the other end of this pipe is closed.
    stop_reader: PipeReader,
    is_stopped: bool,
}

impl Read for StandardInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let input = rustix::stdio::stdin();
        loop {
            let mut descriptors = [
                PollFd::new(&input, PollFlags::IN),
                PollFd::new(&self.stop_reader, PollFlags::IN),
            ];
            poll(&mut descriptors, None)?;
            self.is_stopped = !descriptors[1].revents().is_empty();
            if self.is_stopped {
                return Err(Errno::CANCELED.into());
            }
            match rustix::io::read(input, &mut *buffer) {
                Err(Errno::AGAIN) => {}
                result => return Ok(result?),
            }
        }
    }
}

struct LineReader<R> {
    input: BufReader<R>,
    text: Vec<u8>,
    max_line_bytes: usize,
    line_count: u64,
}

impl<R: Read> LineReader<R> {
    fn new(input: R, max_message_bytes: usize) -> Self {
        Self {
            input: BufReader::with_capacity(READ_BUFFER_BYTES, input),
            text: Vec::new(),
            // Base64 takes 4/3 of the message, and twice that if every character is an escaped `/`.
            max_line_bytes: max_message_bytes * 3 + 4 * OVERLONG_END_BYTES,
            line_count: 0,
        }
    }

    /// Waits for a line, and returns it with the complete lines already buffered behind it.
    fn read_batch(&mut self) -> io::Result<Option<Vec<Line>>> {
        let mut batch = Vec::new();
        while batch.is_empty() || self.input.buffer().contains(&b'\n') {
            self.text.clear();
            if self.append_line(self.max_line_bytes)? && self.text.is_empty() {
                return Ok(None);
            }
            self.line_count += 1;
            let request = if self.text.len() == self.max_line_bytes && !self.text.ends_with(b"\n") {
                self.skip_overlong_line()?
            } else {
                let text = self.text.strip_prefix("\u{feff}".as_bytes());
                match text.unwrap_or(&self.text).trim_ascii_end() {
                    [] => continue,
                    text => parse_line(text),
                }
            };
            batch.push(Line {
                number: self.line_count,
                request,
            });
        }
        Ok(Some(batch))
    }

    /// Appends at most `limit` bytes of the current line, and returns whether the line has ended.
    fn append_line(&mut self, limit: usize) -> io::Result<bool> {
        let count = (&mut self.input)
            .take(limit as u64)
            .read_until(b'\n', &mut self.text)?;
        Ok(count < limit || self.text.ends_with(b"\n"))
    }

    /// Discards the middle of the line. The cut falls inside `data`, so the ends still form JSON.
    fn skip_overlong_line(&mut self) -> io::Result<Request> {
        // The first part must not end inside an escape, which has at most six bytes.
        let cut_index = (OVERLONG_END_BYTES - 5..OVERLONG_END_BYTES)
            .find(|&index| self.text[index] == b'\\')
            .unwrap_or(OVERLONG_END_BYTES);
        loop {
            let has_ended = self.append_line(READ_BUFFER_BYTES)?;
            self.text
                .drain(cut_index..self.text.len() - OVERLONG_END_BYTES);
            if has_ended {
                break;
            }
        }
        Ok(match find_send_id(&self.text) {
            Some(id) => Request::TooLarge { id },
            None => Request::Invalid {
                id: None,
                error: format!(
                    "line exceeds {} bytes; write one JSON object per line",
                    self.max_line_bytes
                ),
            },
        })
    }
}

fn parse_line(text: &[u8]) -> Request {
    parse_request(text).unwrap_or_else(|mut error| {
        // Parse errors quote the input.
        error.truncate(error.floor_char_boundary(MAX_FIELD_BYTES));
        Request::Invalid {
            id: find_send_id(text),
            error,
        }
    })
}

fn parse_request(text: &[u8]) -> Result<Request, String> {
    if !text.trim_ascii_start().starts_with(b"{") {
        return Err(r#"expected one JSON object per line, in UTF-8, such as {"id":1,"to":"192.0.2.7:7000","data":"aGk="}"#.into());
    }
    let fields: Fields = serde_json::from_slice(text).map_err(|error| {
        error
            .to_string()
            .replace(" at line 1 column ", " at column ")
    })?;
    let to = fields.to.map(|to| parse_target(&to.0)).transpose()?;
    let id = fields.id.filter(|id| is_valid_id(id)).ok_or_else(|| {
        format!("`id` must be a number or a string of at most {MAX_FIELD_BYTES} bytes")
    });
    match fields.command {
        Some(Command::Cancel) => Ok(Request::Cancel { id: id? }),
        Some(Command::Reconnect) => Ok(Request::Reconnect),
        Some(Command::Status) => Ok(Request::Status),
        Some(Command::ForceTcp) => Ok(Request::ForceTcp {
            to,
            enabled: fields.enabled.unwrap_or(true),
        }),
        None => {
            let id = id?;
            let to = to.ok_or("`to` is missing; give IP:PORT, HOST:PORT or a peer's name")?;
            let data = fields
                .data
                .ok_or("`data` is missing; give the message in base64")?;
            let data = base64_simd::STANDARD
                .decode_to_vec(data.0.as_bytes())
                .or_else(|_| base64_simd::forgiving_decode_to_vec(data.0.as_bytes()))
                .map_err(|_| "`data` is not base64; encode it with the alphabet A-Z a-z 0-9 + /")?;
            let timeout_ms = fields.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
            if !(0.0..=MAX_TIMEOUT_MS).contains(&timeout_ms) {
                return Err(format!(
                    "`timeout_ms` is {timeout_ms}; it must be from 0 to {MAX_TIMEOUT_MS}"
                ));
            }
            Ok(Request::Send {
                id,
                to,
                data: data.into(),
                timeout_ns: (timeout_ms * 1e6) as Nanos,
                is_fail_fast: fields.fail_fast.unwrap_or(false),
            })
        }
    }
}

fn parse_target(text: &str) -> Result<Target, String> {
    if text.is_empty() || text.len() > MAX_FIELD_BYTES {
        return Err(format!(
            "`to` has {} bytes; it must have 1 to {MAX_FIELD_BYTES}",
            text.len()
        ));
    }
    Ok(text
        .parse()
        .map_or_else(|_| Target::Text(text.into()), Target::Address))
}

/// Returns the value of a string `id`, or else its JSON text.
fn decode_id(id: &RawValue) -> Result<Cow<'_, str>, &str> {
    serde_json::from_str(id.get())
        .map(|text: Text| text.0)
        .map_err(|_| id.get())
}

/// Returns whether two identifiers are equal, however their characters are escaped.
pub fn is_same_id(first: &RawValue, second: &RawValue) -> bool {
    decode_id(first) == decode_id(second)
}

/// Returns a hash that agrees with [`is_same_id`].
pub fn hash_id(id: &RawValue) -> u64 {
    std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, decode_id(id))
}

fn is_valid_id(id: &RawValue) -> bool {
    decode_id(id).map_or_else(str::len, |text| text.len()) <= MAX_FIELD_BYTES
        && matches!(id.get().as_bytes(), [b'"' | b'-' | b'0'..=b'9', ..])
}

/// Returns the `id` of a line that is JSON and not a command, whatever its other fields hold.
fn find_send_id(text: &[u8]) -> Option<Id> {
    #[derive(Deserialize)]
    struct Identified {
        id: Id,
        command: Option<serde::de::IgnoredAny>,
    }
    let line: Identified = serde_json::from_slice(text).ok()?;
    (line.command.is_none() && is_valid_id(&line.id)).then_some(line.id)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_lines(text: &[u8]) -> Vec<Line> {
        let mut reader = LineReader::new(text, 100);
        std::iter::from_fn(|| reader.read_batch().unwrap())
            .flatten()
            .collect()
    }

    #[test]
    fn accepts_byte_order_mark_crlf_blank_lines_and_missing_newline() {
        let text = "\u{feff}{\"id\":1,\"to\":\"a\",\"data\":\"\\/w==\"}\r\n \r\n{\"id\":\"b\",\"to\":\"[::1]:7\",\"data\":\"/w\"}";
        let lines = read_lines(text.as_bytes());
        assert_eq!(
            lines.iter().map(|line| line.number).collect::<Vec<_>>(),
            [1, 3]
        );
        for line in lines {
            assert!(matches!(line.request, Request::Send { data, .. } if data == [0xff][..]));
        }
    }

    #[test]
    fn finds_id_at_either_end_of_overlong_line() {
        let data = "A".repeat(1 << 20);
        let text = format!(
            "{{\"id\":1,\"data\":\"{data}\"}}\n{{\"data\":\"{data}\",\"id\":2}}\n{data}\n{{\"command\":\"status\"}}\n"
        );
        let lines = read_lines(text.as_bytes());
        assert!(matches!(&lines[0].request, Request::TooLarge { id } if id.get() == "1"));
        assert!(matches!(&lines[1].request, Request::TooLarge { id } if id.get() == "2"));
        assert!(matches!(
            &lines[2].request,
            Request::Invalid { id: None, .. }
        ));
        assert!(matches!(
            &lines[3],
            Line {
                number: 4,
                request: Request::Status
            }
        ));
    }

    #[test]
    fn finds_id_of_overlong_line_wherever_its_escapes_fall() {
        for padding_length in 0..8 {
            let data = "A".repeat(padding_length) + &r"\/\u002b".repeat(1 << 16);
            let lines = read_lines(format!(r#"{{"id":1,"data":"{data}"}}"#).as_bytes());
            let request = &lines[0].request;
            assert!(
                matches!(request, Request::TooLarge { .. }),
                "{padding_length}: {request:?}"
            );
        }
    }

    #[test]
    fn limit_on_id_counts_decoded_bytes() {
        for (character_count, is_valid) in [(512, true), (513, false)] {
            let id = r"\u00e9".repeat(character_count);
            let request = parse_line(format!(r#"{{"id":"{id}","to":"a","data":""}}"#).as_bytes());
            assert_eq!(
                matches!(request, Request::Send { .. }),
                is_valid,
                "{request:?}"
            );
        }
    }

    #[test]
    fn invalid_line_names_cause_and_keeps_id() {
        for (text, expected_id, expected_error) in [
            (r#"{"id":1,"to":"a","data":"!"}"#, Some("1"), "not base64"),
            (r#"{"id":"x","data":""}"#, Some(r#""x""#), "`to` is missing"),
            (
                r#"{"id":1,"to":"a","data":"","timeout":1}"#,
                Some("1"),
                "unknown field `timeout`",
            ),
            (
                r#"{"id":1,"to":"a","data":"","timeout_ms":-1}"#,
                Some("1"),
                "`timeout_ms` is -1",
            ),
            (r#"{"id":[1],"to":"a","data":""}"#, None, "`id` must be"),
            (
                r#"{"id":1,"command":"abort"}"#,
                None,
                "unknown variant `abort`",
            ),
            (r#"{"id":1,"to""#, None, "at column 12"),
            ("hello", None, "one JSON object per line"),
        ] {
            let Request::Invalid { id, error } = parse_line(text.as_bytes()) else {
                panic!("{text} was accepted");
            };
            assert_eq!(id.as_deref().map(RawValue::get), expected_id, "{text}");
            assert!(error.contains(expected_error), "{text}: {error}");
        }
    }
}
