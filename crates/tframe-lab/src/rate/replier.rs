//! The host as a replier. Each of its replies determines the peer's next request, so the closed loop
//! and its checks are those of a caller.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tframe::{Event, Handler, MessageView, SendOptions, read_clock};
use tframe_proto::SHORT_MESSAGE_BYTES;

use super::SizeRange;
use super::call_loop::{CallLoop, Request};
use super::callers::{Caller, PollCaller};
use crate::transport::framed::FramedTransport;
use crate::workload::get_expected_content;

/// How the host tells a peer its next request.
#[derive(Clone, Copy)]
pub(super) enum ReplyFormat {
    /// The request's own bytes.
    Content,
    /// The request's fingerprint and length, so that long messages travel only to the host.
    Description,
}

impl ReplyFormat {
    pub(super) fn for_sizes(sizes: SizeRange) -> Self {
        if sizes.min as usize > SHORT_MESSAGE_BYTES {
            Self::Description
        } else {
            Self::Content
        }
    }

    #[inline(always)]
    fn encode_request(self, request: Request, buffer: &mut [u8; 8]) -> &[u8] {
        if let Self::Content = self {
            return request.payload;
        }
        *buffer =
            ((request.payload.len() as u64) << 16 | u64::from(request.fingerprint)).to_le_bytes();
        buffer
    }

    /// Returns `None` if `reply` is itself the request.
    pub(super) fn decode_request(self, reply: &[u8]) -> Option<&'static [u8]> {
        let Self::Description = self else { return None };
        let bits = u64::from_le_bytes(reply.try_into().ok()?);
        Some(get_expected_content(bits as u16, (bits >> 16) as u32))
    }
}

pub(super) struct Replier(pub PollCaller<FramedTransport>, pub ReplyFormat);

struct RequestHandler {
    calls: CallLoop,
    format: ReplyFormat,
    options: SendOptions,
    /// The tag of each peer's first request, by the number that is the peer's name.
    first_tags: Vec<u64>,
    /// The tag of each peer's next request, by sender index.
    tags: Vec<Option<u64>>,
    result: Result<()>,
}

impl RequestHandler {
    #[cold]
    fn find_first_tag(&mut self, sender_index: usize, name: &str) -> Result<u64> {
        self.tags
            .resize(self.tags.len().max(sender_index + 1), None);
        self.first_tags
            .get(name.parse::<usize>()?)
            .copied()
            .context("an unknown peer sent a request")
    }

    #[inline(always)]
    fn answer_request(&mut self, mut message: MessageView<'_>) -> Result<()> {
        let (now, index) = (
            message.get_delivery_time(),
            message.get_id().get_sender_index() as usize,
        );
        let tag = match self.tags.get(index) {
            Some(&Some(tag)) => tag,
            _ => self.find_first_tag(index, &message.get_sender().name)?,
        };
        self.calls.finish_call(now, tag, Ok(message.data))?;
        if let Some(request) = self.calls.start_call(now) {
            self.tags[index] = Some(request.tag);
            message.reply(
                self.format.encode_request(request, &mut [0; _]),
                self.options,
            )?;
        }
        Ok(())
    }
}

impl Handler for RequestHandler {
    #[inline(always)]
    fn handle_message(&mut self, message: MessageView<'_>) {
        if let Err(error) = self.answer_request(message) {
            self.result = Err(error);
        }
    }

    #[inline(always)]
    fn handle_event(&mut self, event: Event) {
        if let Event::Failed { reason, .. } = event {
            self.result = Err(anyhow!("a reply failed: {}", reason.as_str()));
        }
    }
}

impl Caller for Replier {
    fn run_calls(&mut self, mut calls: CallLoop) -> Result<CallLoop> {
        if !calls.has_interval() {
            return self.0.run_calls(calls);
        }
        let Self(
            PollCaller {
                transport,
                shares_cpus,
            },
            format,
        ) = self;
        let options = SendOptions {
            tag: 0,
            timeout_ns: transport.timeout_ns,
        };
        let (mut previous_time, mut first_tags) = (read_clock(), Vec::new());
        while let Some(request) = calls.start_call(previous_time) {
            first_tags.push(request.tag);
            transport.poller.send(
                request.peer,
                format.encode_request(request, &mut [0; _]),
                options,
            )?;
        }
        let mut handler = RequestHandler {
            calls,
            format: *format,
            options,
            first_tags,
            tags: Vec::new(),
            result: Ok(()),
        };
        while handler.result.is_ok() && !handler.calls.is_finished() {
            let is_busy = transport.poller.poll_with(&mut handler);
            let now = read_clock();
            if !is_busy && handler.calls.is_measuring(now) {
                handler.calls.totals.idle_ns += now - previous_time;
            }
            if !is_busy && *shares_cpus {
                std::thread::yield_now();
            }
            previous_time = now;
        }
        handler.result.map(|()| handler.calls)
    }

    fn run_idle(&mut self, duration: Duration) -> Result<()> {
        self.0.run_idle(duration)
    }
}
