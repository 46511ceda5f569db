//! Recorded traffic in CSV.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustc_hash::FxHashSet;

use super::{Arrival, MAX_MESSAGE_BYTES, get_load_bytes, payload};

const COLUMNS: [&str; 5] = [
    "time_ns",
    "source",
    "destination",
    "request_bytes",
    "reply_bytes",
];
const DELIMITERS: [u8; 4] = *b",;\t|";
const MAX_TIME_NS: u64 = 24 * 3600 * 1_000_000_000;

/// One message of a trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceRow {
    /// Scheduled send time.
    pub time_ns: u64,
    /// Index of the sending host.
    pub source: u32,
    /// Index of the receiving host.
    pub destination: u32,
    /// Payload length.
    pub request_bytes: u32,
    /// Length of the reply, or 0 for a one-way message.
    pub reply_bytes: u32,
}

/// A fixed list of messages.
#[derive(Debug, PartialEq, Eq)]
pub struct Trace {
    /// Indexed by source.
    arrivals: Vec<Vec<Arrival>>,
    /// Indexed by destination: each request without a label, with its source.
    unlabelled_requests: Vec<Vec<(u32, Arrival)>>,
    pairs: FxHashSet<(u32, u32)>,
}

impl Trace {
    /// Returns the trace of `rows`, in any order. Their hosts must be below `host_count`.
    pub fn from_rows(host_count: u32, mut rows: Vec<TraceRow>) -> Self {
        let mut trace = Self {
            arrivals: vec![Vec::new(); host_count as usize],
            unlabelled_requests: vec![Vec::new(); host_count as usize],
            pairs: FxHashSet::default(),
        };
        rows.sort_by_key(|row| row.time_ns);
        for row in rows {
            let arrivals = &mut trace.arrivals[row.source as usize];
            let arrival = Arrival {
                time_ns: row.time_ns,
                destination: row.destination,
                request_bytes: row.request_bytes,
                reply_bytes: row.reply_bytes,
                index: arrivals.len() as u64,
            };
            arrivals.push(arrival);
            if row.reply_bytes > 0 && !payload::has_label(row.request_bytes) {
                trace.unlabelled_requests[row.destination as usize].push((row.source, arrival));
            }
            trace.pairs.insert((row.source, row.destination));
        }
        trace
    }

    /// Returns the trace in which the first `sender_count` hosts send to the last at time 0.
    pub fn create_incast(host_count: u32, sender_count: u32, message_bytes: u32) -> Result<Self> {
        ensure!(
            (1..host_count).contains(&sender_count),
            "--senders {sender_count} must be at least 1 and below --hosts {host_count}"
        );
        ensure!(
            message_bytes <= MAX_MESSAGE_BYTES,
            "--message-bytes {message_bytes} exceeds the limit of {MAX_MESSAGE_BYTES}"
        );
        let rows = (0..sender_count).map(|source| TraceRow {
            time_ns: 0,
            source,
            destination: host_count - 1,
            request_bytes: message_bytes,
            reply_bytes: 0,
        });
        Ok(Self::from_rows(host_count, rows.collect()))
    }

    /// Reads a CSV file with the columns `time_ns,source,destination,request_bytes,reply_bytes`.
    pub fn read_file(path: &Path, host_count: u32) -> Result<Self> {
        Self::parse_csv(&read_text_file(path)?, host_count)
            .with_context(|| format!("invalid trace {path:?}"))
    }

    /// Parses CSV text. Columns may be in any order, among others, and separated by commas,
    /// semicolons, tabs or bars. Lines above the header, empty rows and `#` comments are skipped.
    pub fn parse_csv(text: &str, host_count: u32) -> Result<Self> {
        let (delimiter, (mut reader, indexes)) = DELIMITERS
            .into_iter()
            .find_map(|delimiter| Some((delimiter, find_header(text, delimiter)?)))
            .ok_or_else(|| {
                anyhow!(
                    "none of the first {MAX_HEADER_ROW} rows names all five columns; use the header {}",
                    COLUMNS.join(",")
                )
            })?;
        let mut rows = Vec::new();
        let mut record = csv::StringRecord::new();
        let mut header = csv::StringRecord::new();
        reader.read_record(&mut header)?;
        let names = list_column_names(&header);
        for column in COLUMNS {
            ensure!(
                names.iter().filter(|name| *name == column).count() == 1,
                "the header names {column} twice; rename one of those columns"
            );
        }
        let get_line_number = |offset: usize| {
            let before = text[..offset].replace("\r\n", "\n");
            before.matches(['\r', '\n']).count() + 1
        };
        let surplus_index = indexes.into_iter().fold(0, usize::max) + 1;
        // Unquoted digit grouping adds a field, and moves a number past the last of `COLUMNS`.
        let (mut min_field_count, mut widest_numeric_row) = (usize::MAX, (0, 0));
        while reader.read_record(&mut record)? {
            // A record's position precedes the line terminators that the reader skipped.
            let start = record.position().map_or(0, |position| position.byte()) as usize;
            let offset = text.len() - text[start..].trim_start_matches(['\r', '\n']).len();
            let describe_line = || format!("line {}", get_line_number(offset));
            ensure!(
                !record.iter().any(contains_row),
                "{}: a quoted field includes the rows below it; close or remove the quotation mark",
                describe_line()
            );
            if record.iter().all(str::is_empty) || record == header {
                continue;
            }
            let row = parse_row(&record, header.len(), indexes, host_count);
            let is_quoted_cell = text[offset..].starts_with('"') && row.is_ok();
            if is_comment(&record) && !is_quoted_cell {
                ensure!(
                    !is_comment(&header)
                        || find_columns(&record).is_none_or(|other| other == indexes),
                    "{}: this header has another column order than the first; use one order",
                    describe_line()
                );
                continue;
            }
            rows.push(row.with_context(describe_line)?);
            min_field_count = min_field_count.min(record.len());
            if record.get(surplus_index).and_then(parse_integer).is_some() {
                widest_numeric_row = widest_numeric_row.max((record.len(), offset));
            }
        }
        let (field_count, offset) = widest_numeric_row;
        ensure!(
            delimiter != b',' || field_count <= min_field_count.max(header.len()),
            "line {}: the row has {field_count} fields and another {min_field_count}; write numbers without separators, and give every row the same fields",
            get_line_number(offset)
        );
        ensure!(!rows.is_empty(), "no rows below the header; add a message");
        Ok(Self::from_rows(host_count, rows))
    }

    /// Returns the trace in which `endpoint_count` consecutive sources replace each host. The rows of a
    /// host take its endpoints, and those of their destinations, in turn.
    pub fn divide_hosts(self, endpoint_count: u32) -> Self {
        let source_count = self.arrivals.len() as u32 * endpoint_count;
        let rows = (self.arrivals.into_iter().zip(0..)).flat_map(|(arrivals, host): (_, u32)| {
            (arrivals.into_iter().zip(host..)).map(move |(arrival, turn)| TraceRow {
                time_ns: arrival.time_ns,
                source: host * endpoint_count + turn % endpoint_count,
                destination: arrival.destination * endpoint_count
                    + (turn + turn / endpoint_count) % endpoint_count,
                request_bytes: arrival.request_bytes,
                reply_bytes: arrival.reply_bytes,
            })
        });
        Self::from_rows(source_count, rows.collect())
    }

    pub(super) fn get_arrival(&self, host: u32, index: u64) -> Option<Arrival> {
        self.arrivals[host as usize].get(index as usize).copied()
    }

    pub(super) fn list_unlabelled_requests(&self, destination: u32) -> &[(u32, Arrival)] {
        &self.unlabelled_requests[destination as usize]
    }

    pub(super) fn has_pair(&self, first: u32, second: u32) -> bool {
        self.pairs.contains(&(first, second)) || self.pairs.contains(&(second, first))
    }

    pub(super) fn get_duration_ns(&self) -> u64 {
        let last_arrivals = self.arrivals.iter().filter_map(|arrivals| arrivals.last());
        last_arrivals.map(|last| last.time_ns).max().unwrap_or(0) + 1
    }

    pub(super) fn get_load_bytes(&self) -> u64 {
        let get_row_bytes = |arrival: &Arrival| match arrival.reply_bytes {
            0 => get_load_bytes(arrival.request_bytes),
            reply_bytes => get_load_bytes(arrival.request_bytes) + get_load_bytes(reply_bytes),
        };
        self.arrivals.iter().flatten().map(get_row_bytes).sum()
    }
}

const MAX_HEADER_ROW: usize = 100;

/// A spreadsheet's `#N/A` in the first column is an invalid value, not a comment.
fn is_comment(record: &csv::StringRecord) -> bool {
    record[0].starts_with("# ") || (record[0].starts_with('#') && record.len() == 1)
}

/// Returns whether `field` has several lines, and one has the numbers of a row.
fn contains_row(field: &str) -> bool {
    field.contains(['\r', '\n'])
        && field.split(['\r', '\n']).any(|line| {
            let cells = line.split(DELIMITERS.map(char::from));
            cells.filter_map(|cell| parse_integer(cell.trim())).count() >= COLUMNS.len()
        })
}

fn list_column_names(record: &csv::StringRecord) -> Vec<String> {
    (record.iter())
        .map(|name| name.trim_matches(['#', '"', ' ']))
        .map(|name| name.to_lowercase().replace([' ', '-'], "_"))
        .collect()
}

/// Returns the index of each of [`COLUMNS`], if `record` is a header.
fn find_columns(record: &csv::StringRecord) -> Option<[usize; 5]> {
    let (names, mut indexes) = (list_column_names(record), [0; 5]);
    for (index, column) in indexes.iter_mut().zip(COLUMNS) {
        *index = names.iter().position(|name| name == column)?;
    }
    Some(indexes)
}

/// Reads UTF-8, or UTF-16 with a byte order mark.
pub(crate) fn read_text_file(path: &Path) -> Result<String> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
}

/// Returns a reader whose next record is the header, and the index of each of [`COLUMNS`].
fn find_header(text: &str, delimiter: u8) -> Option<(csv::Reader<&[u8]>, [usize; 5])> {
    let create_reader = || {
        csv::ReaderBuilder::new()
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true)
            .trim(csv::Trim::All)
            .from_reader(text.as_bytes())
    };
    let records = create_reader().into_records().take(MAX_HEADER_ROW);
    let (row_index, indexes) = records
        .enumerate()
        .find_map(|(row_index, record)| Some((row_index, find_columns(&record.ok()?)?)))?;
    let mut reader = create_reader();
    reader.records().take(row_index).for_each(drop);
    Some((reader, indexes))
}

fn parse_row(
    record: &csv::StringRecord,
    column_count: usize,
    indexes: [usize; 5],
    host_count: u32,
) -> Result<TraceRow> {
    ensure!(
        record.iter().skip(column_count).all(str::is_empty),
        "the row has {} fields and the header {column_count}; write numbers without separators",
        record.len()
    );
    let parse_field = |column: usize, limit: u64, fix: &str| {
        let (name, text) = (COLUMNS[column], record.get(indexes[column]).unwrap_or(""));
        let Some(value) = parse_integer(text) else {
            let text: String = text.chars().take(40).collect();
            bail!("{name} is {text:?}; write a non-negative integer without separators");
        };
        ensure!(value <= limit, "{name} is {value}, above {limit}; {fix}");
        Ok(value)
    };
    let parse_host = |column| {
        let fix = "number the hosts from 0, or raise --hosts";
        parse_field(column, u64::from(host_count) - 1, fix).map(|host| host as u32)
    };
    let parse_length = |column| {
        parse_field(column, MAX_MESSAGE_BYTES.into(), "split the message").map(|bytes| bytes as u32)
    };
    let row = TraceRow {
        time_ns: parse_field(0, MAX_TIME_NS, "count time from the start of the trace")?,
        source: parse_host(1)?,
        destination: parse_host(2)?,
        request_bytes: parse_length(3)?,
        reply_bytes: parse_length(4)?,
    };
    ensure!(
        row.source != row.destination,
        "source and destination are both {}; remove the row, which crosses no network",
        row.source
    );
    Ok(row)
}

/// Accepts `1000`, `1000.0` and `1e3`, but not `1.000`, which may mean 1 or 1000.
fn parse_integer(text: &str) -> Option<u64> {
    text.parse().ok().or_else(|| {
        let is_ambiguous = (text.split_once('.'))
            .is_some_and(|(whole, fraction)| whole != "0" && whole.len() <= 3 && fraction == "000");
        let value: f64 = text.parse().ok()?;
        (!is_ambiguous && value >= 0.0 && value.fract() == 0.0).then_some(value as u64)
    })
}
