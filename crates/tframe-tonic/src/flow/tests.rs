use std::collections::VecDeque;

use super::*;

fn create_chunk(kind: ChunkKind, length: usize) -> Chunk {
    static ZEROS: [u8; 1 << 20] = [0; 1 << 20];
    let data = Bytes::from_static(&ZEROS[..length]);
    Chunk { kind, data }
}

/// Both sides of one direction, with the frames and acknowledgments between them.
#[derive(Default)]
struct Direction {
    window: SendWindow,
    queue: ReceiveQueue,
    frames: Vec<(u64, usize)>,
    acks: Vec<Control>,
    unread_lengths: VecDeque<usize>,
}

#[derive(Default)]
struct Pools {
    sender: Pool,
    receiver: Pool,
}

impl Direction {
    fn send_frame(&mut self, length: usize, pools: &mut Pools) -> bool {
        let Some(length) = self.window.compute_allowance(length, &pools.sender) else {
            return false;
        };
        let offset = self.window.record_frame(length, &mut pools.sender);
        self.frames.push((offset, length));
        self.unread_lengths.push_back(length);
        true
    }

    fn deliver_frame(&mut self, index: usize, pools: &mut Pools) {
        let (offset, length) = self.frames.swap_remove(index);
        let chunk = create_chunk(ChunkKind::Message, length);
        (self.queue.insert_chunk(offset, chunk, &mut pools.receiver)).unwrap();
    }

    fn deliver_ack(&mut self, index: usize, pools: &mut Pools) {
        let Control::Ack {
            consumed_offset,
            limit_offset,
        } = self.acks.swap_remove(index)
        else {
            panic!("the queue returned another control frame");
        };
        (self.window)
            .handle_ack(consumed_offset, limit_offset, &mut pools.sender)
            .unwrap();
    }

    fn read_chunk(&mut self, pools: &mut Pools) -> bool {
        let Some((chunk, ack)) = self.queue.pop_chunk(&mut pools.receiver) else {
            return false;
        };
        assert_eq!(Some(chunk.data.len()), self.unread_lengths.pop_front());
        self.acks.extend(ack);
        true
    }

    fn deliver_all(&mut self, pools: &mut Pools) {
        while !self.frames.is_empty() {
            self.deliver_frame(0, pools);
        }
        while !self.acks.is_empty() {
            self.deliver_ack(0, pools);
        }
    }

    fn fill_window(&mut self, pools: &mut Pools) {
        self.deliver_all(pools);
        while self.send_frame(16 << 10, pools) {}
        self.deliver_all(pools);
    }
}

#[test]
fn random_schedules_keep_order_and_the_pool_bound_and_never_stall() {
    for seed in 0..20 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut pools = Pools::default();
        let mut directions: Vec<Direction> = (0..400).map(|_| Direction::default()).collect();
        let mut peak_pool_bytes = 0;
        for _ in 0..100_000 {
            let index = random.usize(..directions.len());
            let direction = &mut directions[index];
            match random.u8(..4) {
                0 => {
                    let max_length = 1 << random.u8(..20);
                    direction.send_frame(random.usize(..max_length), &mut pools);
                }
                1 if !direction.frames.is_empty() => {
                    direction.deliver_frame(random.usize(..direction.frames.len()), &mut pools);
                }
                2 if !direction.acks.is_empty() => {
                    direction.deliver_ack(random.usize(..direction.acks.len()), &mut pools);
                }
                3 if index.is_multiple_of(4) => _ = direction.read_chunk(&mut pools),
                _ => {}
            }
            assert!(pools.receiver.used_bytes <= pools.sender.used_bytes);
            peak_pool_bytes = peak_pool_bytes.max(pools.sender.used_bytes);
        }
        assert_eq!(peak_pool_bytes, POOL_BYTES, "seed {seed}");
        for direction in &mut directions {
            direction.deliver_all(&mut pools);
            while direction.read_chunk(&mut pools) {}
            direction.deliver_all(&mut pools);
            assert!(direction.unread_lengths.is_empty(), "seed {seed}");
            let full_pool = Pool {
                used_bytes: POOL_BYTES,
            };
            let allowance = direction.window.compute_allowance(1 << 20, &full_pool);
            assert!(allowance.is_some(), "seed {seed}");
        }
        assert_eq!(pools.sender.used_bytes, 0, "idle streams use the pool");
    }
}

#[test]
fn window_grows_for_a_fast_reader_and_shrinks_for_a_slow_one() {
    let (mut direction, mut pools) = (Direction::default(), Pools::default());
    for _ in 0..12 {
        direction.deliver_all(&mut pools);
        while direction.send_frame(256 << 10, &mut pools) {
            direction.deliver_frame(0, &mut pools);
            direction.read_chunk(&mut pools);
        }
    }
    assert_eq!(direction.queue.window_bytes, MAX_WINDOW_BYTES);
    for _ in 0..10_000 {
        direction.fill_window(&mut pools);
        direction.read_chunk(&mut pools);
    }
    assert_eq!(direction.queue.window_bytes, MIN_WINDOW_BYTES);
    assert!(pools.receiver.used_bytes <= MIN_WINDOW_BYTES);
}

#[test]
fn invalid_frames_are_refused() {
    use ChunkKind::{End, Message};
    let window_length = INITIAL_WINDOW_BYTES as usize;
    let cases: [&[(u64, ChunkKind, usize)]; 9] = [
        &[(0, Message, 10), (0, Message, 10)],
        &[(100, Message, 10), (50, Message, 10)],
        &[(100, Message, 10), (173, Message, 0)],
        &[(0, Message, window_length)],
        &[(u64::MAX, Message, 1)],
        &[(100, End, 0), (200, Message, 0)],
        &[(200, Message, 0), (100, End, 0)],
        &[(200, End, 0), (100, End, 0)],
        &[(0, End, MAX_TRAILER_BYTES + 1)],
    ];
    for frames in cases {
        let (mut queue, mut pool) = (ReceiveQueue::default(), Pool::default());
        for (index, &(offset, kind, length)) in frames.iter().enumerate() {
            let result = queue.insert_chunk(offset, create_chunk(kind, length), &mut pool);
            assert_eq!(result.is_err(), index + 1 == frames.len(), "{frames:?}");
        }
    }
    let result = SendWindow::default().handle_ack(1, 1, &mut Pool::default());
    assert_eq!(result, Err(StreamError::Malformed));
}

#[test]
fn receiver_enforces_the_pool() {
    let mut pool = Pool::default();
    let chunk = create_chunk(ChunkKind::Message, 128 << 10);
    let accepted_count = (0..2000)
        .take_while(|_| (ReceiveQueue::default().insert_chunk(0, chunk.clone(), &mut pool)).is_ok())
        .count() as u64;
    let share_bytes = compute_charge(&chunk) - RESERVED_BYTES;
    assert_eq!(accepted_count, ENFORCED_POOL_BYTES / share_bytes);
}
