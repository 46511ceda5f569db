//! A device that takes no packets stops neither a shutdown nor kernel TCP.

use super::deadlines::create_connected_pair;
use crate::{MILLISECOND, SECOND};

#[test]
fn shutdown_ends_while_the_device_is_full() {
    let mut pair = create_connected_pair([4096; 2]);
    pair.is_device_full[0] = true;
    pair.send_to(1, 1, 100);
    pair.engines[0].shut_down(pair.now, pair.now + 200 * MILLISECOND);
    pair.run(350 * MILLISECOND);
    assert!(pair.engines[0].is_closed());
}

#[test]
fn messages_fall_back_to_kernel_tcp_while_the_device_is_full() {
    let mut pair = create_connected_pair([1 << 20; 2]);
    pair.is_device_full[0] = true;
    pair.send_to(1, 1, 100);
    pair.send_to(1, 2, 1 << 20);
    pair.run(SECOND);
    assert_eq!(pair.list_confirmed_tags(), [1, 2]);
}
