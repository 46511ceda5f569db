//! The host list of a fleet run.

use std::collections::HashMap;
use std::io::Read;
use std::net::{IpAddr, ToSocketAddrs, UdpSocket};
use std::path::Path;

use anyhow::{Context, bail, ensure};

/// Limit on the length of the list.
pub const MAX_HOSTS: usize = 10_000;
const MAX_FILE_BYTES: u64 = 4 << 20;

/// Reads a host list file.
pub fn read_host_file(path: &Path) -> anyhow::Result<Vec<String>> {
    let read = || {
        let mut text = String::new();
        std::fs::File::open(path)?
            .take(MAX_FILE_BYTES + 1)
            .read_to_string(&mut text)?;
        ensure!(
            text.len() as u64 <= MAX_FILE_BYTES,
            "it exceeds {MAX_FILE_BYTES} bytes"
        );
        expand_hosts(&text)
    };
    read().with_context(|| format!("cannot use host file {path:?}"))
}

/// Expands names, addresses and patterns such as `web[01-16]`, separated by commas or line ends.
/// `#` starts a comment.
pub fn expand_hosts(text: &str) -> anyhow::Result<Vec<String>> {
    let mut hosts = Vec::new();
    for line in text.trim_start_matches('\u{feff}').split(['\n', '\r']) {
        let line = line.split_once('#').map_or(line, |(line, _)| line);
        for item in line
            .split(',')
            .map(str::trim)
            .filter(|item| !item.is_empty())
        {
            ensure!(
                item.chars()
                    .all(|c| c.is_ascii_alphanumeric() || ".-_:[]".contains(c)),
                "{item:?} is not a host; give one name, address or pattern such as web[1-16] per line"
            );
            expand_pattern(item, &mut hosts)?;
            ensure!(
                hosts.len() <= MAX_HOSTS,
                "the list exceeds the limit of {MAX_HOSTS} hosts"
            );
        }
    }
    ensure!(!hosts.is_empty(), "the host list is empty");
    Ok(hosts)
}

fn expand_pattern(item: &str, hosts: &mut Vec<String>) -> anyhow::Result<()> {
    let Some((prefix, rest)) = item.split_once('[') else {
        hosts.push(item.into());
        return Ok(());
    };
    let parse_range = || {
        let (range, suffix) = rest.split_once(']')?;
        let (first, last) = range.split_once('-')?;
        let numbers = first.parse::<u32>().ok()?..=last.parse().ok()?;
        (!numbers.is_empty()).then_some((numbers, first.len(), suffix))
    };
    let (numbers, width, suffix) = parse_range()
        .with_context(|| format!("{item:?} has an invalid range; write it as in web[1-16]"))?;
    hosts.extend(
        numbers
            .take(MAX_HOSTS + 1)
            .map(|number| format!("{prefix}{number:0width$}{suffix}")),
    );
    Ok(())
}

/// Resolves each host to one address, preferring IPv4.
pub fn resolve_hosts(hosts: &[String]) -> anyhow::Result<Vec<IpAddr>> {
    let mut host_by_address = HashMap::new();
    let mut addresses: Vec<IpAddr> = Vec::new();
    for host in hosts {
        let address = (host.as_str(), 0)
            .to_socket_addrs()
            .with_context(|| format!("cannot resolve host {host:?}; give it without a port"))?
            .map(|address| address.ip())
            .min_by_key(IpAddr::is_ipv6)
            .with_context(|| format!("host {host:?} has no address"))?;
        if let Some(earlier) = host_by_address.insert(address, host) {
            bail!("hosts {earlier:?} and {host:?} are both {address}; list each machine once");
        }
        if let Some(first) = addresses.first() {
            ensure!(
                (first.is_ipv4(), first.is_loopback())
                    == (address.is_ipv4(), address.is_loopback()),
                "host {:?} is {first} and host {host:?} is {address}, which cannot reach each other; list IP addresses of one network",
                hosts[0]
            );
        }
        addresses.push(address);
    }
    Ok(addresses)
}

/// Returns the index of the one address that belongs to this machine.
pub fn find_local_index(addresses: &[IpAddr]) -> anyhow::Result<usize> {
    let mut local = (0..addresses.len()).filter(|&i| UdpSocket::bind((addresses[i], 0)).is_ok());
    match (local.next(), local.next()) {
        (Some(index), None) => Ok(index),
        (None, _) => bail!("no listed host has an address of this machine; add it to the list"),
        (Some(first), Some(second)) => bail!(
            "both {} and {} are addresses of this machine; choose one with --index",
            addresses[first],
            addresses[second]
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expands_patterns_comments_and_windows_text() {
        let hosts =
            expand_hosts("\u{feff}# racks\r\nweb[08-10].lan, 10.0.0.[9-10] \r\n\r\ndb # last");
        let expected = [
            "web08.lan",
            "web09.lan",
            "web10.lan",
            "10.0.0.9",
            "10.0.0.10",
            "db",
        ];
        assert_eq!(hosts.unwrap(), expected);
    }

    #[test]
    fn rejects_invalid_lists() {
        for (text, expected) in [
            ("a[3-1]", "invalid range"),
            ("a[0-4000000000]", "limit of 10000"),
            ("10.0.0.1 web1", "is not a host"),
            ("# nothing", "empty"),
        ] {
            assert!(
                expand_hosts(text)
                    .unwrap_err()
                    .to_string()
                    .contains(expected),
                "{text}"
            );
        }
        let repeated = resolve_hosts(&["127.0.0.1".into(), "127.0.0.1".into()]);
        assert!(
            repeated
                .unwrap_err()
                .to_string()
                .contains("list each machine once")
        );
    }
}
