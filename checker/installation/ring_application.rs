//! An application with TLS of its own, on rustls and ring. With an argument, it selects its provider.

fn main() {
    if std::env::args().len() > 1 {
        let provider = rustls::crypto::ring::default_provider();
        provider.install_default().expect("tframe installs none");
    }
    _ = rustls::ServerConfig::builder();
}
