//! Synchronous rtnetlink requests.

use std::io;
use std::net::IpAddr;

use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::route::RouteMessage;
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::Socket;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const HEADER_BYTES: usize = 16;
/// The offsets of `nlmsg_type` and `rtm_tos` in a message.
pub(crate) const MESSAGE_TYPE_OFFSET: usize = 4;
pub(crate) const ROUTE_TOS_OFFSET: usize = 19;
/// Datagrams read from a notification socket at a time. The owner of a namespace can produce them forever.
pub(crate) const MAX_NOTIFICATIONS: usize = 1024;

/// A request socket in the network namespace of the thread that opened it.
pub struct Netlink(Socket);

impl Netlink {
    /// Opens an rtnetlink socket.
    pub fn open() -> io::Result<Self> {
        Ok(Self(Socket::new(libc::NETLINK_ROUTE)?))
    }

    /// Returns all objects of the kind that `message` asks for.
    pub(crate) fn dump(
        &self,
        message: RouteNetlinkMessage,
    ) -> io::Result<Vec<RouteNetlinkMessage>> {
        let mut replies = Vec::new();
        self.visit_dump(message, |reply| replies.push(reply))?;
        Ok(replies)
    }

    /// Like [`dump`](Self::dump), and keeps no object.
    pub(crate) fn visit_dump(
        &self,
        message: RouteNetlinkMessage,
        visit_reply: impl FnMut(RouteNetlinkMessage),
    ) -> io::Result<()> {
        self.exchange(message, NLM_F_DUMP, |_| true, visit_reply)
    }

    /// Like [`visit_dump`](Self::visit_dump), for the IPv4 routes that have a `tos`. The others are not
    /// decoded, because a host can have millions.
    pub(crate) fn visit_tos_routes(
        &self,
        visit_reply: impl FnMut(RouteNetlinkMessage),
    ) -> io::Result<()> {
        let mut request = RouteMessage::default();
        request.header.address_family = AddressFamily::Inet;
        let is_relevant = |message: &[u8]| {
            message[MESSAGE_TYPE_OFFSET..][..2] != libc::RTM_NEWROUTE.to_ne_bytes()
                || message.get(ROUTE_TOS_OFFSET) != Some(&0)
        };
        self.exchange(
            RouteNetlinkMessage::GetRoute(request),
            NLM_F_DUMP,
            is_relevant,
            visit_reply,
        )
    }

    /// Sends `message` and returns the replies that precede its acknowledgement.
    pub fn request(
        &self,
        message: RouteNetlinkMessage,
        flags: u16,
    ) -> io::Result<Vec<RouteNetlinkMessage>> {
        let mut replies = Vec::new();
        self.exchange(
            message,
            flags | NLM_F_ACK,
            |_| true,
            |reply| replies.push(reply),
        )?;
        Ok(replies)
    }

    fn exchange(
        &self,
        message: RouteNetlinkMessage,
        flags: u16,
        is_relevant: fn(&[u8]) -> bool,
        mut visit_reply: impl FnMut(RouteNetlinkMessage),
    ) -> io::Result<()> {
        let mut header = NetlinkHeader::default();
        header.flags = NLM_F_REQUEST | flags;
        let mut request = Vec::new();
        NetlinkMessage::new(header, message.into())
            .emit(&mut request)
            .map_err(io::Error::other)?;
        self.0.send(&request, 0)?;
        loop {
            let (datagram, _) = self.0.recv_from_full()?;
            for message in split_messages(&datagram).filter(|message| is_relevant(message)) {
                match parse_message(message) {
                    Some(NetlinkPayload::InnerMessage(reply)) => visit_reply(reply),
                    Some(NetlinkPayload::Error(error)) if !error.is_ack() => {
                        return Err(error.to_io());
                    }
                    Some(NetlinkPayload::Error(_) | NetlinkPayload::Done(_)) => return Ok(()),
                    _ => {}
                }
            }
        }
    }
}

/// Opens a non-blocking socket that receives the rtnetlink notifications of `groups`.
pub(crate) fn open_notifications(groups: &[u32]) -> io::Result<Socket> {
    let socket = Socket::new(libc::NETLINK_ROUTE)?;
    socket.bind_auto()?;
    socket.set_nonblocking(true)?;
    (groups.iter()).try_for_each(|&group| socket.add_membership(group))?;
    Ok(socket)
}

/// Returns whether `socket` may have a datagram or an error. Unlike a read, this allocates nothing.
pub(crate) fn is_readable(socket: &Socket) -> bool {
    poll(
        &mut [PollFd::new(socket, PollFlags::IN)],
        Some(&Timespec::default()),
    ) != Ok(0)
}

/// Reads a bounded number of notifications without parsing them.
pub(crate) fn discard_notifications(socket: &Socket) {
    _ = (0..MAX_NOTIFICATIONS).find(|_| {
        (socket.recv_from_full()).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    });
}

/// Splits a datagram into messages. One that cannot be decoded yields `None`.
pub(crate) fn parse_messages(
    datagram: &[u8],
) -> impl Iterator<Item = Option<NetlinkPayload<RouteNetlinkMessage>>> {
    split_messages(datagram).map(parse_message)
}

fn parse_message(bytes: &[u8]) -> Option<NetlinkPayload<RouteNetlinkMessage>> {
    Some(NetlinkMessage::deserialize(bytes).ok()?.payload)
}

fn split_messages(mut datagram: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = (u32::from_ne_bytes(*datagram.first_chunk()?) as usize).max(HEADER_BYTES);
        let message = datagram.get(..length)?;
        datagram = datagram
            .get(length.next_multiple_of(4)..)
            .unwrap_or_default();
        Some(message)
    })
}

/// Returns the address family of `address`.
pub fn get_family(address: IpAddr) -> AddressFamily {
    if address.is_ipv4() {
        AddressFamily::Inet
    } else {
        AddressFamily::Inet6
    }
}
