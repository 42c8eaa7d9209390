//! Makes a cluster's certificates. They suit our own processes, etcd and standard NBD tools alike.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName,
    DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    RevokedCertParams, SanType,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use serde::{Deserialize, Serialize};

/// Every certificate carries this name, and it is the only one that our processes check: they ask
/// whether a peer belongs to the cluster, not which address it was expected at.
pub(crate) const MEMBER_NAME: &str = "glockworks";
/// A node's certificate has a second name: its serial, and then this.
const NODE_ENDING: &str = ".node.glockworks";
/// So has a server's, if it can be revoked.
const SERVER_ENDING: &str = ".server.glockworks";

pub(crate) fn member_name() -> ServerName<'static> {
    ServerName::try_from(MEMBER_NAME).expect("the member name is a valid DNS name")
}

/// Tells one machine's certificate from all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub u64);

/// What a certificate that can be revoked says of its machine.
#[derive(Clone, Copy)]
pub(crate) struct Identity {
    pub serial: Serial,
    pub is_only_a_node: bool,
}

impl Identity {
    /// `None` for the machine that has the authority's key, and for a server of a release before 0.7.0.
    pub fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
        parsed.valid_dns_names().find_map(|name| {
            let of_node = name.strip_suffix(NODE_ENDING);
            let serial = of_node.or(name.strip_suffix(SERVER_ENDING))?.parse().ok()?;
            Some(Self { serial, is_only_a_node: of_node.is_some() })
        })
    }
}

impl std::fmt::Display for Serial {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::str::FromStr for Serial {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

/// What a certificate is good for.
#[derive(Clone, Copy)]
pub enum Role<'a> {
    /// Mounting the volume, and looking at the cluster.
    Node(Serial),
    /// Everything. Only etcd and outside tools look at the addresses, and etcd wants those that its
    /// peers connect *from* among them.
    Server(&'a [IpAddr], Option<Serial>),
}

#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("cannot make a certificate: {0}")]
    Generate(#[from] rcgen::Error),
    #[error("cannot access {path}: {source}")]
    File { path: PathBuf, source: io::Error },
    #[error("a certificate or key is not valid PEM: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error("the certificate, its key and its authority do not fit together: {0}")]
    Unusable(#[from] rustls::Error),
    #[error("{file} {problem}")]
    Flawed { file: &'static str, problem: String },
    #[error("the authority's certificate is unusable: {0}")]
    Authority(#[from] rustls::server::VerifierBuilderError),
}

/// Signs one cluster's certificates. Whoever has its key can let any machine in.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl Authority {
    pub fn generate() -> Result<Self, CertificateError> {
        let key = generate_key()?;
        let certificate_pem = Self::parameters().self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(Self::parameters(), key), certificate_pem })
    }

    /// [`Credentials::verify`] on what it issues tells whether the two belong together.
    pub fn restore(certificate_pem: String, key_pem: &str) -> Result<Self, CertificateError> {
        let issuer = Issuer::new(Self::parameters(), KeyPair::from_pem(key_pem)?);
        Ok(Self { issuer, certificate_pem })
    }

    pub fn key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    fn parameters() -> CertificateParams {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name = common_name("Glockworks cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        parameters
    }

    pub fn issue(&self, name: &str, addresses: &[IpAddr]) -> Result<Credentials, CertificateError> {
        self.issue_for(name, Role::Server(addresses, None))
    }

    pub fn issue_for(&self, name: &str, role: Role) -> Result<Credentials, CertificateError> {
        let mut parameters = CertificateParams::new([MEMBER_NAME.to_owned()])?;
        parameters.distinguished_name = common_name(name);
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let names = &mut parameters.subject_alt_names;
        match role {
            Role::Node(serial) => {
                names.push(SanType::DnsName(format!("{serial}{NODE_ENDING}").try_into()?))
            }
            Role::Server(addresses, serial) => {
                if let Some(serial) = serial {
                    names.push(SanType::DnsName(format!("{serial}{SERVER_ENDING}").try_into()?));
                    parameters.serial_number = Some(serial.0.into());
                }
                names.extend(addresses.iter().copied().map(SanType::IpAddress));
                parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
            }
        }
        // TLS 1.3 has no use for the second, but QEMU refuses a certificate without it.
        parameters.key_usages =
            vec![KeyUsagePurpose::DigitalSignature, KeyUsagePurpose::KeyEncipherment];
        parameters.use_authority_key_identifier_extension = true;
        let key = generate_key()?;
        Ok(Credentials {
            authority_pem: self.certificate_pem.clone(),
            certificate_pem: parameters.signed_by(&key, &self.issuer)?.pem(),
            key_pem: key.serialize_pem(),
        })
    }

    /// A certificate revocation list, in DER form. Like the certificates, it does not expire.
    pub fn revocation_list(&self, serials: &[Serial]) -> Result<Vec<u8>, CertificateError> {
        let CertificateParams { not_before, not_after, .. } = CertificateParams::default();
        let entry = |serial: &Serial| RevokedCertParams {
            serial_number: serial.0.into(),
            revocation_time: not_before,
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: not_before,
            next_update: not_after,
            crl_number: (serials.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        Ok(list.signed_by(&self.issuer)?.der().to_vec())
    }
}

/// A handshake with P-256 costs a fraction of one with the library's default, P-384, and is as
/// strong as the cipher that follows it.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn common_name(name: &str) -> DistinguishedName {
    let mut distinguished = DistinguishedName::new();
    distinguished.push(DnType::CommonName, name);
    distinguished
}

/// All that one process needs to prove who it is and to check its peers.
#[derive(Clone)]
pub struct Credentials {
    pub authority_pem: String,
    pub certificate_pem: String,
    pub key_pem: String,
}

// The files are named as libnbd and QEMU expect, so they can be pointed at the same directory.
impl Credentials {
    pub const AUTHORITY_FILE: &str = "ca-cert.pem";
    pub const CERTIFICATE_FILE: &str = "client-cert.pem";
    pub const KEY_FILE: &str = "client-key.pem";
    /// It is there once a server has been revoked.
    pub const REVOKED_FILE: &str = "revoked-servers.crl";

    pub fn is_for_a_node(&self) -> bool {
        let certificate = CertificateDer::from_pem_slice(self.certificate_pem.as_bytes());
        certificate
            .is_ok_and(|certificate| Identity::of(&certificate).is_some_and(|it| it.is_only_a_node))
    }

    pub fn load(directory: &Path) -> Result<Self, CertificateError> {
        let read = |name| {
            let path = directory.join(name);
            fs::read_to_string(&path).map_err(|source| CertificateError::File { path, source })
        };
        Ok(Self {
            authority_pem: read(Self::AUTHORITY_FILE)?,
            certificate_pem: read(Self::CERTIFICATE_FILE)?,
            key_pem: read(Self::KEY_FILE)?,
        })
    }

    /// Creates `directory` if need be. Only the owner can read the key.
    pub fn save(&self, directory: &Path) -> Result<(), CertificateError> {
        let write = |name, mode, text: &str| {
            let path = directory.join(name);
            let mut options = OpenOptions::new();
            options.write(true).create(true).truncate(true).mode(mode);
            fs::create_dir_all(directory)
                .and_then(|()| options.open(&path)?.write_all(text.as_bytes()))
                .map_err(|source| CertificateError::File { path, source })
        };
        write(Self::AUTHORITY_FILE, 0o644, &self.authority_pem)?;
        write(Self::CERTIFICATE_FILE, 0o644, &self.certificate_pem)?;
        write(Self::KEY_FILE, 0o600, &self.key_pem)
    }
}
