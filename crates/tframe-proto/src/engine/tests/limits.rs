use super::{Packets, Pair};
use crate::wire::frame::Frame;
use crate::{MILLISECOND, SECOND};

#[test]
fn cancellations_are_bounded_while_delivery_is_paused() {
    let mut pair = Pair::new();
    pair.send_to(1, 1, 100);
    pair.run(SECOND);
    pair.engines[1].set_delivery_paused(true);
    for _ in 0..100 {
        let session = &mut pair.engines[0].data.subflows.mark_ready(0).unwrap().session;
        (0..1000).for_each(|_| session.push_control(Frame::Cancel { number: 0 }));
        for side in 0..2 {
            pair.now += MILLISECOND;
            let mut packets = Packets::default();
            pair.engines[side].transmit(pair.now, &mut packets);
            for packet in packets.0 {
                pair.engines[1 - side].handle_packet(pair.now, &packet, true);
            }
        }
    }
    let event_count = std::iter::from_fn(|| pair.engines[1].poll_event(pair.now)).count();
    assert_eq!(event_count, 1 << 16);
}
