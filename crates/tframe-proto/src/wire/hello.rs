//! The bodies of `Hello` and `Bind`, in which two endpoints identify themselves.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use super::field::{MAX_INTEGER, Reader, write_bytes, write_integer};
use crate::authentication::AuthenticatedPeer;

/// Why a pair has a subflow besides its primary one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExtraRole {
    /// It takes a share of all messages, on another core and network path.
    Parallel,
    /// It takes all short messages, so that they do not share a flow with long ones.
    ShortOnly,
}

/// Distinguishes the subflows between two incarnations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SubflowNumber(u64);

impl SubflowNumber {
    /// Returns the number for a connection between the own addresses of both sides. `uses_bound` says
    /// for each, lower incarnation first, whether that is its bound and not its advertised address.
    pub fn new_primary(uses_bound: [bool; 2]) -> Self {
        Self(u64::from(uses_bound[0]) << 3 | u64::from(uses_bound[1]) << 4)
    }

    pub fn is_primary(self) -> bool {
        self.0 & 7 == 0
    }

    /// Returns a number for a connection that was dialled at any other address.
    pub fn new_indirect(address_hash: u64) -> Self {
        Self(address_hash | 1)
    }

    pub fn new_extra(random: u64, role: ExtraRole) -> Self {
        Self(random << 3 | (role as u64) << 2 | 2)
    }

    pub fn get_extra_role(self) -> Option<ExtraRole> {
        match self.0 & 7 {
            2 => Some(ExtraRole::Parallel),
            6 => Some(ExtraRole::ShortOnly),
            _ => None,
        }
    }

    pub fn is_extra(self) -> bool {
        self.get_extra_role().is_some()
    }

    pub fn to_be_bytes(self) -> [u8; 8] {
        self.0.to_be_bytes()
    }
}

/// The subflow that an initiator asks for, provided that `incarnation` answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SubflowRequest {
    pub incarnation: u64,
    pub number: SubflowNumber,
}

/// What a side states once it knows who the other side is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Credentials {
    /// The sender's session number for the subflow.
    pub session: u64,
    /// Time since the sender's incarnation started.
    pub age_ns: u64,
    /// That start on the sender's clock, which turns each later `Echo` into an age.
    pub started_at: u64,
    /// Identifies that clock, or is 0.
    pub boot_id: u64,
    /// The sender's secret for the recipient's incarnation.
    pub secret: u128,
    /// Whether `secret` is masked with the recipient's secret for the sender.
    pub is_masked: bool,
}

/// The first frame in which a side names itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Hello {
    /// A set of `FEATURE_` bits. Unknown ones are ignored.
    pub features: u64,
    /// The checksum key that the recipient must use from now on. It is also the handshake's nonce.
    pub key: u64,
    pub incarnation: u64,
    /// 0 if the sender has none.
    pub fencing_token: u64,
    /// The sender's highest path epoch.
    pub epoch: u64,
    /// The sender's advertised address, or else its bound one.
    pub address: SocketAddr,
    pub bound_address: SocketAddr,
    /// The address that the initiator dialled, or the source address that the responder sees.
    pub recipient_address: SocketAddr,
    pub name: String,
    /// Only from an initiator.
    pub request: Option<SubflowRequest>,
    /// Only from a responder. The initiator sends its own in `Bind`.
    pub credentials: Option<Credentials>,
    /// The longest lease that the sender allows, in milliseconds.
    pub lease_ms: u64,
    /// Not on the wire. The recipient sets it if the connection is sealed.
    pub sender: Option<AuthenticatedPeer>,
}

/// The initiator's last frame of a handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bind {
    /// Above the epochs of both hellos.
    pub epoch: u64,
    /// Whether the sender has a device, with which it answers probes of its address claim.
    pub answers_probes: bool,
    pub credentials: Credentials,
}

pub fn write_address(buffer: &mut Vec<u8>, address: SocketAddr) {
    buffer.extend_from_slice(&match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    });
    buffer.extend_from_slice(&address.port().to_be_bytes());
}

fn read_address(reader: &mut Reader<'_>) -> Option<SocketAddr> {
    let ip = Ipv6Addr::from(reader.read_array::<16>()?).to_canonical();
    Some(SocketAddr::new(
        ip,
        u16::from_be_bytes(reader.read_array()?),
    ))
}

fn read_u64(reader: &mut Reader<'_>) -> Option<u64> {
    reader.read_array().map(u64::from_be_bytes)
}

fn read_flag(reader: &mut Reader<'_>) -> Option<bool> {
    Some(reader.read_integer()? & 1 != 0)
}

impl Credentials {
    fn encode(&self, body: &mut Vec<u8>) {
        write_integer(body, self.session);
        write_integer(body, self.age_ns.min(MAX_INTEGER));
        write_integer(body, self.started_at.min(MAX_INTEGER));
        body.extend_from_slice(&self.boot_id.to_be_bytes());
        write_integer(body, self.is_masked.into());
        body.extend_from_slice(&self.secret.to_be_bytes());
    }

    fn decode(body: &mut Reader<'_>) -> Option<Self> {
        Some(Self {
            session: body.read_integer()?,
            age_ns: body.read_integer()?,
            started_at: body.read_integer()?,
            boot_id: read_u64(body)?,
            is_masked: read_flag(body)?,
            secret: u128::from_be_bytes(body.read_array()?),
        })
    }
}

impl Hello {
    /// The initiator is draining, and dials only to finish its open work.
    pub const FEATURE_DRAINING: u64 = 1;
    /// The sender answers `DialBack` requests.
    pub const FEATURE_DIAL_BACK: u64 = 2;
    /// The connection replaces a flow of the requested subflow whose network path has just failed.
    pub const FEATURE_REPLACES_FLOW: u64 = 4;
    /// Only on the wire: `lease_ms` is the last field. Otherwise it is `DEFAULT_LEASE_MS`.
    const FEATURE_LEASE: u64 = 8;
    /// The responder knows a later incarnation of the initiator's name, and would answer its `Bind` with *superseded*.
    pub const FEATURE_SUPERSEDED: u64 = 16;
    pub const DEFAULT_LEASE_MS: u64 = 300;

    pub fn replaces_flow(&self) -> bool {
        self.features & Self::FEATURE_REPLACES_FLOW != 0
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut body = Vec::new();
        let has_lease = self.lease_ms != Self::DEFAULT_LEASE_MS;
        let lease_feature = if has_lease { Self::FEATURE_LEASE } else { 0 };
        write_integer(&mut body, self.features | lease_feature);
        write_integer(&mut body, self.epoch);
        for field in [self.key, self.incarnation, self.fencing_token] {
            body.extend_from_slice(&field.to_be_bytes());
        }
        write_address(&mut body, self.address);
        write_address(&mut body, self.bound_address);
        write_address(&mut body, self.recipient_address);
        write_bytes(&mut body, self.name.as_bytes());
        write_integer(&mut body, self.request.is_some().into());
        if let Some(request) = self.request {
            body.extend_from_slice(&request.incarnation.to_be_bytes());
            body.extend_from_slice(&request.number.to_be_bytes());
        }
        write_integer(&mut body, self.credentials.is_some().into());
        if let Some(credentials) = self.credentials {
            credentials.encode(&mut body);
        }
        if has_lease {
            write_integer(&mut body, self.lease_ms);
        }
        body
    }

    /// Bytes after the last field are ignored, so that later versions can add fields.
    pub(super) fn decode(body: &mut Reader<'_>) -> Option<Self> {
        let features = body.read_integer()?;
        Some(Self {
            features: features & !Self::FEATURE_LEASE,
            epoch: body.read_integer()?,
            key: read_u64(body)?,
            incarnation: read_u64(body)?,
            fencing_token: read_u64(body)?,
            address: read_address(body)?,
            bound_address: read_address(body)?,
            recipient_address: read_address(body)?,
            name: str::from_utf8(body.read_bytes()?)
                .ok()
                .filter(|name| (1..=255).contains(&name.len()))?
                .to_owned(),
            request: match read_flag(body)? {
                false => None,
                true => Some(SubflowRequest {
                    incarnation: read_u64(body)?,
                    number: SubflowNumber(read_u64(body)?),
                }),
            },
            credentials: match read_flag(body)? {
                false => None,
                true => Some(Credentials::decode(body)?),
            },
            lease_ms: match features & Self::FEATURE_LEASE {
                0 => Self::DEFAULT_LEASE_MS,
                _ => body.read_integer()?,
            },
            sender: None,
        })
    }
}

impl Bind {
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut body = Vec::new();
        write_integer(&mut body, self.epoch);
        write_integer(&mut body, self.answers_probes.into());
        self.credentials.encode(&mut body);
        body
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Option<Self> {
        Some(Self {
            epoch: body.read_integer().filter(|&epoch| epoch > 0)?,
            answers_probes: read_flag(body)?,
            credentials: Credentials::decode(body)?,
        })
    }
}
