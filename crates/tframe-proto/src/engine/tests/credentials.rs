//! A key exchange without cryptography, for the tests of sealed paths. The tests of `tframe-tls` run
//! engines with real certificates.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use fastrand::Rng;

use crate::{
    AuthenticationError, Authenticator, CipherSuite, KeyExchange, PathSecrets, PeerCredential,
};

/// Accepts every peer under every name.
#[derive(Debug)]
pub(super) struct FakeAuthenticator {
    pub generation_bits: u32,
    pub random: Mutex<Rng>,
}

impl Authenticator for FakeAuthenticator {
    fn is_required(&self) -> bool {
        true
    }

    fn get_principal(&self) -> &str {
        FakeCredential.get_principal()
    }

    fn begin_exchange(
        &self,
        is_initiator: bool,
    ) -> Result<Box<dyn KeyExchange>, AuthenticationError> {
        let share = self.random.lock().unwrap().u64(..).to_be_bytes();
        Ok(Box::new(FakeExchange {
            generation_bits: self.generation_bits,
            is_initiator,
            share,
            seed: None,
            output: if is_initiator { share.into() } else { vec![] },
        }))
    }

    fn has_stale_credentials(&self) -> bool {
        false
    }
}

/// Has the three flights of TLS. The first two are random shares.
struct FakeExchange {
    generation_bits: u32,
    is_initiator: bool,
    share: [u8; 8],
    seed: Option<u64>,
    output: Vec<u8>,
}

impl KeyExchange for FakeExchange {
    fn handle_input(
        &mut self,
        bytes: &[u8],
    ) -> Result<Option<Arc<dyn PeerCredential>>, AuthenticationError> {
        let is_authenticated = self.is_initiator || self.seed.is_some();
        if self.seed.is_none() {
            let shares = [self.share, bytes.try_into()?].map(u64::from_be_bytes);
            (self.seed, self.output) = (Some(shares[0] ^ shares[1]), self.share.into());
        }
        Ok(is_authenticated.then(|| Arc::new(FakeCredential) as _))
    }

    fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.output)
    }

    fn export_secrets(&mut self, _context: &[u8]) -> Result<PathSecrets, AuthenticationError> {
        let Ok(secrets) = PathSecrets::export_with::<Infallible>(CipherSuite::Aes128Gcm, |bytes| {
            Rng::with_seed(self.seed.unwrap()).fill(bytes);
            Ok(())
        });
        Ok(secrets.with_generation_bits(self.generation_bits))
    }
}

struct FakeCredential;

impl PeerCredential for FakeCredential {
    fn get_principal(&self) -> &str {
        "example.org"
    }

    fn check_name(&self, _explicit_name: Option<&str>) -> Result<(), AuthenticationError> {
        Ok(())
    }

    fn check_address(&self, _address: IpAddr) -> Result<(), AuthenticationError> {
        Ok(())
    }

    fn is_stale(&self) -> bool {
        false
    }

    fn take_renewal_parts(&self) -> Vec<Box<[u8]>> {
        Vec::new()
    }

    fn handle_renewal_part(&self, _part: &[u8]) {}
}
