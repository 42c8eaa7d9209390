//! Mutual TLS 1.3, in which each side trusts only its cluster's authority.

use std::sync::Arc;

use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite};

use crate::certificates::{MEMBER_NAME, member_name};
use crate::verifier::MemberVerifier;
use crate::{CertificateError, Credentials, Revoked};

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Tls {
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
    pub revoked: Revoked,
}

impl Tls {
    pub fn new(credentials: &Credentials) -> Result<Self, CertificateError> {
        // Every byte read from the disk is encrypted and decrypted, so take the cheapest suite.
        Self::with_suite(credentials, aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256)
    }

    pub(crate) fn with_suite(
        credentials: &Credentials,
        suite: SupportedCipherSuite,
    ) -> Result<Self, CertificateError> {
        let mut roots = RootCertStore::empty();
        for authority in certificates(&credentials.authority_pem)? {
            roots.add(authority)?;
        }
        let roots = Arc::new(roots);
        let chain = certificates(&credentials.certificate_pem)?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key_pem.as_bytes())?;
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![suite],
            ..aws_lc_rs::default_provider()
        });

        let mut client = ClientConfig::builder_with_provider(Arc::clone(&provider))
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(Arc::clone(&roots))
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        // All peers share one name, so a ticket would nearly always be offered to the wrong one.
        client.resumption = Resumption::disabled();
        client.enable_secret_extraction = true;

        let (authorities, revoked) = (roots.subjects(), Revoked::default());
        let usual =
            WebPkiServerVerifier::builder_with_provider(roots, Arc::clone(&provider)).build()?;
        let verifier = MemberVerifier { usual, authorities, revoked: revoked.clone() };
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Arc::new(verifier))
            .with_single_cert(chain, key)?;
        server.send_tls13_tickets = 0;
        server.enable_secret_extraction = true;

        Ok(Self { client: Arc::new(client), server: Arc::new(server), revoked })
    }
}

impl Credentials {
    /// Finds now, and pins on one file, what would otherwise fail each handshake at the peer's end.
    pub fn verify(&self) -> Result<(), CertificateError> {
        let flawed =
            |file, problem: &str| CertificateError::Flawed { file, problem: problem.into() };
        let read = |file, pem| {
            let found = certificates(pem).ok().filter(|found| !found.is_empty());
            found.ok_or_else(|| flawed(file, "holds no certificate in PEM form"))
        };
        let mut roots = RootCertStore::empty();
        for authority in read(Self::AUTHORITY_FILE, &self.authority_pem)? {
            roots.add(authority).map_err(|_| flawed(Self::AUTHORITY_FILE, "is damaged"))?;
        }
        let chain = read(Self::CERTIFICATE_FILE, &self.certificate_pem)?;
        let provider = Arc::new(aws_lc_rs::default_provider());
        let key = PrivateKeyDer::from_pem_slice(self.key_pem.as_bytes())
            .ok()
            .and_then(|key| provider.key_provider.load_private_key(key).ok())
            .ok_or_else(|| flawed(Self::KEY_FILE, "holds no private key in PEM form"))?;

        let verifier = WebPkiServerVerifier::builder_with_provider(Arc::new(roots), provider);
        let verdict = verifier.build()?.verify_server_cert(
            &chain[0],
            &chain[1..],
            &member_name(),
            &[],
            UnixTime::now(),
        );
        verdict.map_err(|error| flawed(Self::CERTIFICATE_FILE, &describe(&error)))?;
        let matched = CertifiedKey::new(chain, key).keys_match();
        matched.map_err(|_| flawed(Self::KEY_FILE, "is the key of another certificate"))
    }
}

fn describe(error: &rustls::Error) -> String {
    use rustls::CertificateError::*;
    match error {
        rustls::Error::InvalidCertificate(flaw) => match flaw {
            UnknownIssuer | BadSignature => {
                format!("was not signed by the authority in {}", Credentials::AUTHORITY_FILE)
            }
            ExpiredContext { .. } => "has expired, unless this machine's clock is wrong".into(),
            NotValidYetContext { .. } => "is not valid yet by this machine's clock".into(),
            NotValidForNameContext { .. } => format!("lacks the DNS name `{MEMBER_NAME}`"),
            BadEncoding => "is damaged".into(),
            flaw => format!("is not a machine's certificate ({flaw})"),
        },
        error => format!("is unusable ({error})"),
    }
}

fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>, CertificateError> {
    Ok(CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?)
}
