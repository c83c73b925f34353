//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250).
//!
//! The handshake proves that each side owns its key, and the dialer accepts only the key that it expects. The listener
//! accepts any key, because `inbound` authorizes each request against the current roster.

use std::sync::Arc;

use meshdrive_core::codec::hash_value;
use meshdrive_core::ids::{DriveId, PublicKey};
use meshdrive_core::signing::{Identity, Signer};
use quinn::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::wire::{FIRST_PROTOCOL_VERSION, PROTOCOL_VERSIONS};

/// The DER encoding of an Ed25519 `SubjectPublicKeyInfo` up to the key itself (RFC 8410).
const KEY_INFO_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];
const PROVIDER_SUPPORTS_QUIC: &str = "the aws-lc-rs provider supports TLS 1.3 with AES-128-GCM";

/// What a peer presents in a handshake.
pub(crate) struct Credentials {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
    /// The ALPN identifiers, newest version first.
    pub(crate) protocols: Vec<Vec<u8>>,
}

impl Credentials {
    pub(crate) fn new(identity: &Identity, drive_id: DriveId) -> Self {
        let document = identity.get_key_pair().to_pkcs8().expect("an Ed25519 key has a PKCS #8 encoding");
        let signing_key = rustls::crypto::aws_lc_rs::sign::any_eddsa_type(&document.as_ref().into())
            .expect("aws-lc-rs parses its own PKCS #8 encoding");
        let key_info = [&KEY_INFO_PREFIX[..], &identity.get_public_key().0].concat();
        let versions = (FIRST_PROTOCOL_VERSION..=*PROTOCOL_VERSIONS.end()).rev();
        Self {
            provider: Arc::new(rustls::crypto::aws_lc_rs::default_provider()),
            key: Arc::new(CertifiedKey::new(vec![key_info.into()], signing_key)),
            protocols: versions.map(|version| format_protocol(version, drive_id)).collect(),
        }
    }

    pub(crate) fn build_client_config(&self, server_key: PublicKey) -> quinn::ClientConfig {
        let config = QuicClientConfig::try_from(self.build_tls_client_config(server_key));
        quinn::ClientConfig::new(Arc::new(config.expect(PROVIDER_SUPPORTS_QUIC)))
    }

    pub(crate) fn build_tls_client_config(&self, server_key: PublicKey) -> rustls::ClientConfig {
        let mut config = rustls::ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(PROVIDER_SUPPORTS_QUIC)
            .dangerous()
            .with_custom_certificate_verifier(self.build_verifier(Some(server_key)))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.key.clone())));
        config.alpn_protocols = self.protocols.clone();
        config.resumption = Resumption::disabled();
        config
    }

    pub(crate) fn build_server_config(&self) -> quinn::ServerConfig {
        let config = QuicServerConfig::try_from(self.build_tls_server_config());
        quinn::ServerConfig::with_crypto(Arc::new(config.expect(PROVIDER_SUPPORTS_QUIC)))
    }

    pub(crate) fn build_tls_server_config(&self) -> rustls::ServerConfig {
        let mut config = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(PROVIDER_SUPPORTS_QUIC)
            .with_client_cert_verifier(self.build_verifier(None))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        config.alpn_protocols = self.protocols.clone();
        config.send_tls13_tickets = 0;
        config
    }

    /// Returns the protocol version that the handshake of `connection` selected.
    pub(crate) fn get_protocol_version(&self, connection: &quinn::Connection) -> Option<u32> {
        let protocol = connection.handshake_data()?.downcast::<HandshakeData>().ok()?.protocol?;
        let index = self.protocols.iter().position(|candidate| *candidate == protocol)?;
        Some(PROTOCOL_VERSIONS.end() - index as u32)
    }

    fn build_verifier(&self, expected_key: Option<PublicKey>) -> Arc<KeyVerifier> {
        Arc::new(KeyVerifier { expected_key, algorithms: self.provider.signature_verification_algorithms })
    }
}

/// Returns the ALPN identifier of one protocol version in one drive.
fn format_protocol(version: u32, drive_id: DriveId) -> Vec<u8> {
    [format!("meshdrive/{version}/").as_bytes(), &hash_value("alpn", &drive_id)].concat()
}

/// Returns the key that the other end of an established connection has proved to own.
pub(crate) fn get_remote_key(connection: &quinn::Connection) -> PublicKey {
    let key_infos = connection.peer_identity().and_then(|identity| identity.downcast::<Vec<CertificateDer>>().ok());
    key_infos.and_then(|key_infos| parse_key(key_infos.first()?)).expect("the handshake requires an Ed25519 key")
}

fn parse_key(key_info: &[u8]) -> Option<PublicKey> {
    key_info.strip_prefix(&KEY_INFO_PREFIX)?.try_into().ok().map(PublicKey)
}

#[derive(Debug)]
struct KeyVerifier {
    expected_key: Option<PublicKey>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl KeyVerifier {
    fn verify_key(&self, key_info: &[u8]) -> Result<(), Error> {
        let key = parse_key(key_info).ok_or(CertificateError::BadEncoding)?;
        match self.expected_key {
            Some(expected) if key != expected => {
                Err(Error::General(format!("the remote public key is {key:?}, expected {expected:?}")))
            }
            _ => Ok(()),
        }
    }
}

/// Defines the methods that rustls's client and server verifier traits have in common.
macro_rules! define_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key_info: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key_info: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key_info.as_ref().into(), signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    define_signature_verification!();

    fn verify_server_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_key(key_info).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for KeyVerifier {
    define_signature_verification!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_key(key_info).map(|()| ClientCertVerified::assertion())
    }
}
