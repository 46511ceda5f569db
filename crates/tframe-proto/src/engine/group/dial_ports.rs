//! The dial ports from which an endpoint opens connections.

use crate::{Action, Config};

pub struct DialPorts {
    /// The reserved ports, and then the added ones, oldest first.
    ports: Vec<u16>,
    reserved_count: usize,
    max_length: usize,
    /// Whether an [`Action::OpenPort`] has no result yet.
    is_requested: bool,
}

impl DialPorts {
    pub fn new(config: &Config) -> Self {
        let ports = config.get_connection_ports().to_vec();
        Self {
            reserved_count: ports.len(),
            max_length: ports.len()
                + Config::MAX_DIAL_PORTS.saturating_sub(config.dial_ports.len()),
            ports,
            is_requested: false,
        }
    }

    pub fn list_ports(&self) -> &[u16] {
        &self.ports
    }

    /// Returns the actions that add a port. At the limit it replaces the oldest added one that is not in
    /// `list_used_ports`, if there is one.
    pub fn request_port(&mut self, list_used_ports: impl FnOnce() -> Vec<u16>) -> Vec<Action> {
        let mut actions = Vec::new();
        if self.is_requested || self.ports.is_empty() {
            return actions;
        }
        if self.ports.len() >= self.max_length {
            let used_ports = list_used_ports();
            let mut indices = self.reserved_count..self.ports.len();
            let Some(index) = indices.find(|&index| !used_ports.contains(&self.ports[index]))
            else {
                return actions;
            };
            actions.push(Action::ClosePort(self.ports.remove(index)));
        }
        self.is_requested = true;
        actions.push(Action::OpenPort);
        actions
    }

    pub fn handle_result(&mut self, port: Option<u16>) {
        self.is_requested = false;
        self.ports.extend(port);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_set_replaces_only_an_added_port_without_a_connection() {
        let mut ports = DialPorts::new(&Config {
            dial_ports: (0..Config::DIAL_PORT_COUNT as u16).collect(),
            ..Config::new("name".into(), ([192, 0, 2, 1], 7000).into(), 1, 1)
        });
        let added_ports =
            Vec::from_iter(Config::DIAL_PORT_COUNT as u16..Config::MAX_DIAL_PORTS as u16);
        for &port in &added_ports {
            assert_eq!(ports.request_port(Vec::new), [Action::OpenPort]);
            assert_eq!(ports.request_port(Vec::new), []);
            ports.handle_result(Some(port));
        }
        assert_eq!(ports.request_port(|| added_ports.clone()), []);
        assert_eq!(
            ports.request_port(|| added_ports[..2].to_vec()),
            [Action::ClosePort(added_ports[2]), Action::OpenPort]
        );
    }
}
