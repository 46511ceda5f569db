//! The shared-memory ring.

use std::net::SocketAddr;

use tframe_io::Device;
use tframe_io::ring::{RingLink, RingQueue, Side, select_queue};
use tframe_lab::namespace;

use crate::support::*;

fn open_side(link: &RingLink, side: Side) -> Vec<Box<dyn Device>> {
    RingQueue::open_all(&link.get_path(), side)
        .unwrap()
        .into_iter()
        .map(RingQueue::into_device)
        .collect()
}

#[test]
fn keeps_order_and_content_across_wraps() {
    const PACKET_COUNT: usize = 20_000;
    let link = RingLink::create(1, 1).unwrap();
    let [mut sender, mut receiver] = [Side::Host, Side::Network].map(|side| {
        RingQueue::open_all(&link.get_path(), side)
            .unwrap()
            .remove(0)
    });
    let pattern = &generate_payload(70_000);
    let describe = move |index: usize| {
        let length = if index.is_multiple_of(17) {
            index * 7919 % 65_576
        } else {
            index * 31 % 1500
        };
        (
            &pattern[index % 251..][..length],
            (length > 1500).then_some(1460),
            index.is_multiple_of(3),
        )
    };
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for (bytes, segment_size, is_verified) in (0..PACKET_COUNT).map(describe) {
                let (head, tail) = bytes.split_at(bytes.len() / 3);
                wait_until(|| {
                    let is_sent = sender.send(0, &[head, tail], segment_size, is_verified);
                    sender.flush();
                    is_sent.then_some(())
                });
            }
        });
        let mut index = 0;
        while index < PACKET_COUNT {
            let check = |packet: tframe_io::ring::RingPacket<'_>| {
                assert!(
                    (packet.bytes, packet.segment_size, packet.checksum_verified)
                        == describe(index),
                    "packet {index}"
                );
                index += 1;
            };
            if receiver.receive(7, check) == 0 && receiver.prepare_sleep() {
                let mut watch = [rustix::event::PollFd::new(
                    &receiver,
                    rustix::event::PollFlags::IN,
                )];
                assert_eq!(
                    rustix::event::poll(&mut watch, Some(&TIMEOUT.try_into().unwrap())),
                    Ok(1),
                    "lost wake-up"
                );
            }
        }
    });
}

#[test]
fn steers_flows_between_queues() {
    let link = RingLink::create(1, 4).unwrap();
    let (mut sender, mut receivers) = (
        open_side(&link, Side::Host).remove(0),
        open_side(&link, Side::Network),
    );
    let (source, destination): (SocketAddr, SocketAddr) =
        (([10, 0, 0, 1], 5000).into(), ([10, 0, 0, 6], 7000).into());
    let default_queue = select_queue(source.ip(), destination.ip(), 4);
    let segment = Segment::new(source, destination, 700);
    for steering in [None, Some(1), Some(2), None] {
        receivers[0].steer_flow(source, destination.port(), steering);
        segment.send(&mut sender, None);
        assert_eq!(
            receive_segments(&mut receivers[steering.unwrap_or(default_queue)]),
            std::slice::from_ref(&segment)
        );
    }
}

#[test]
fn loses_nothing_when_full_and_resumes_after_reopening() {
    let link = RingLink::create(1, 1).unwrap();
    let mut sender = open_side(&link, Side::Host).remove(0);
    let segment = Segment::new(([10, 0, 0, 1], 1).into(), ([10, 0, 0, 2], 2).into(), 60_000);
    for _ in 0..3 {
        let mut sent_count = 0;
        while sender.has_capacity() {
            segment.send(&mut sender, Some(1460));
            sent_count += 1;
        }
        assert!(!sender.prepare_sleep());
        // A process that another test is starting holds the previous lock until its `exec`.
        let mut queues = wait_until(|| RingQueue::open_all(&link.get_path(), Side::Network).ok());
        assert_eq!(
            drain_device(&mut queues.remove(0).into_device()),
            vec![segment.clone(); sent_count]
        );
    }
}

#[test]
fn refuses_a_second_user_and_other_files() {
    if !namespace::isolate_test() {
        return;
    }
    let link = RingLink::create(2, 1).unwrap();
    let describe_error = |path: &std::path::Path| {
        RingQueue::open_all(path, Side::Host)
            .err()
            .unwrap()
            .to_string()
    };
    let queues = open_side(&link, Side::Host);
    assert!(describe_error(&link.get_path()).contains("already open"));
    assert!(describe_error("/dev/zero".as_ref()).contains("not a ring link"));
    drop(queues);
    let ports = tframe_io::Ports::reserve("127.0.0.1:0".parse().unwrap(), 1).unwrap();
    let choice = tframe_io::DeviceChoice::Ring {
        path: link.get_path(),
        side: Side::Host,
    };
    assert!(
        tframe_io::open_devices(&ports, &choice, 1)
            .err()
            .unwrap()
            .to_string()
            .contains("use 2 engines")
    );
    assert_eq!(
        tframe_io::open_devices(&ports, &choice, 2).unwrap().0.len(),
        2
    );
}

#[test]
fn a_link_that_can_shrink_is_refused() {
    let link = RingLink::create(1, 1).unwrap();
    let copy = rustix::fs::memfd_create("copy", rustix::fs::MemfdFlags::ALLOW_SEALING).unwrap();
    let path = link
        .get_path()
        .with_file_name(std::os::fd::AsRawFd::as_raw_fd(&copy).to_string());
    std::fs::write(&path, std::fs::read(link.get_path()).unwrap()).unwrap();
    assert!(RingQueue::open_all(&path, Side::Host).is_err());
    rustix::fs::fcntl_add_seals(&copy, rustix::fs::SealFlags::SHRINK).unwrap();
    assert!(RingQueue::open_all(&path, Side::Host).is_ok());
}

#[test]
fn a_write_to_the_link_does_not_change_a_lent_packet() {
    use std::os::unix::fs::FileExt;
    let link = RingLink::create(1, 1).unwrap();
    let [mut sender, mut receiver] = [Side::Host, Side::Network].map(|side| {
        RingQueue::open_all(&link.get_path(), side)
            .unwrap()
            .remove(0)
    });
    sender.send(0, &[b"original"], None, true);
    sender.flush();
    let content = std::fs::read(link.get_path()).unwrap();
    let offset = content
        .windows(8)
        .position(|bytes| bytes == b"original")
        .unwrap();
    let file = std::fs::File::options()
        .write(true)
        .open(link.get_path())
        .unwrap();
    let packet_count = receiver.receive(1, |packet| {
        file.write_all_at(b"replaced", offset as u64).unwrap();
        assert_eq!(packet.bytes, b"original");
    });
    assert_eq!(packet_count, 1);
}
