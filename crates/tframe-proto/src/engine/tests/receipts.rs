//! Receipts and lease frames beside a backlog of full records.

use super::deadlines::list_failures;
use super::{Pair, get_address};
use crate::{Engine, Event, Link, MILLISECOND, SECOND, SendOptions};

#[test]
fn receipts_and_tokens_pass_a_backlog_of_full_records() {
    for length in [690, 1400] {
        let mut pair = Pair::new();
        for engine in &mut pair.engines {
            let mut config = (*engine.config).clone();
            config.link = Link::new(Some(100_000_000));
            *engine = Engine::create_group(config, 0).remove(0);
        }
        pair.send_to(1, 0, 10);
        pair.run(10 * MILLISECOND);
        (0..8000).for_each(|tag| pair.send_to(1, tag, length));
        let options = SendOptions {
            tag: 0,
            timeout_ns: 30 * MILLISECOND,
        };
        for _ in 0..40 {
            pair.engines[1]
                .send(pair.now, get_address(0).into(), b"data".into(), options)
                .unwrap();
            pair.run(10 * MILLISECOND);
            assert!(!pair.engines.iter().any(Engine::has_held_messages));
        }
        assert!(
            pair.list_confirmed_tags().len() < 8000,
            "the backlog must last"
        );
        pair.run(SECOND);
        assert_eq!(list_failures(&pair.events[1]), []);
        let is_confirmation = |event: &&Event| matches!(event, Event::Confirmed { .. });
        assert_eq!(pair.events[1].iter().filter(is_confirmation).count(), 40);
    }
}
