//! Many queues in one allocation. A freed node is reused first, so queues that are
//! mostly empty share a few cache lines.

/// One queue of a [`ListPool`].
#[derive(Default)]
pub struct List {
    front: u32,
    back: u32,
    length: u32,
}

impl List {
    #[inline(always)]
    pub fn get_length(&self) -> u32 {
        self.length
    }
}

/// The links at the two ends of a list are undefined.
struct Node<T> {
    value: Option<T>,
    previous: u32,
    next: u32,
}

pub struct ListPool<T> {
    nodes: Vec<Node<T>>,
    free_indices: Vec<u32>,
}

impl<T> Default for ListPool<T> {
    fn default() -> Self {
        Self {
            nodes: Vec::new(),
            free_indices: Vec::new(),
        }
    }
}

impl<T> ListPool<T> {
    /// Returns the number of values in all lists.
    #[inline(always)]
    pub fn get_length(&self) -> usize {
        self.nodes.len() - self.free_indices.len()
    }

    #[inline(always)]
    pub fn get_front(&self, list: &List) -> Option<&T> {
        if list.length == 0 {
            None
        } else {
            self.nodes[list.front as usize].value.as_ref()
        }
    }

    #[inline(always)]
    pub fn push_back(&mut self, list: &mut List, value: T) {
        let index = self.free_indices.pop().unwrap_or_else(|| {
            self.nodes.push(Node {
                value: None,
                previous: 0,
                next: 0,
            });
            self.nodes.len() as u32 - 1
        });
        let node = &mut self.nodes[index as usize];
        // The node is empty. Without a drop in between, the value is built in place.
        std::mem::forget(node.value.replace(value));
        node.previous = list.back;
        if list.length == 0 {
            list.front = index;
        } else {
            self.nodes[list.back as usize].next = index;
        }
        list.back = index;
        list.length += 1;
    }

    /// Inserts `value` behind the leading values for which `precedes` holds.
    pub fn insert_behind(&mut self, list: &mut List, value: T, precedes: impl FnMut(&&T) -> bool) {
        let position = self.iter(list).take_while(precedes).count() as u32;
        let (length, back) = (list.length, list.back);
        self.push_back(list, value);
        if position == length {
            return;
        }
        let index = std::mem::replace(&mut list.back, back);
        let next = (0..position).fold(list.front, |index, _| self.nodes[index as usize].next);
        let previous = std::mem::replace(&mut self.nodes[next as usize].previous, index);
        let node = &mut self.nodes[index as usize];
        (node.previous, node.next) = (previous, next);
        if position == 0 {
            list.front = index;
        } else {
            self.nodes[previous as usize].next = index;
        }
    }

    #[inline(always)]
    pub fn pop_front(&mut self, list: &mut List) -> Option<T> {
        if list.length == 0 {
            return None;
        }
        self.remove_node(list, list.front)
    }

    #[inline(always)]
    fn remove_node(&mut self, list: &mut List, index: u32) -> Option<T> {
        let Node { previous, next, .. } = self.nodes[index as usize];
        if index == list.front {
            list.front = next;
        } else {
            self.nodes[previous as usize].next = next;
        }
        if index == list.back {
            list.back = previous;
        } else {
            self.nodes[next as usize].previous = previous;
        }
        list.length -= 1;
        self.free_indices.push(index);
        self.nodes[index as usize].value.take()
    }

    /// Returns the values of `list`, front to back.
    pub fn iter(&self, list: &List) -> impl Iterator<Item = &T> {
        (0..list.length).scan(list.front, |index, _| {
            let node = &self.nodes[*index as usize];
            *index = node.next;
            node.value.as_ref()
        })
    }

    /// Passes the values for which `predicate` holds to `consume`, front to back.
    pub fn remove_matching(
        &mut self,
        list: &mut List,
        mut predicate: impl FnMut(&T) -> bool,
        mut consume: impl FnMut(T),
    ) {
        let mut index = list.front;
        for _ in 0..list.length {
            let Node {
                ref value, next, ..
            } = self.nodes[index as usize];
            if value.as_ref().is_some_and(&mut predicate)
                && let Some(value) = self.remove_node(list, index)
            {
                consume(value);
            }
            index = next;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    proptest::proptest! {
        #[test]
        fn agrees_with_deques(steps in proptest::collection::vec((0usize..3, 0u8..7, 0u8..99), 0..300)) {
            let mut pool = ListPool::default();
            let mut lists: [(List, VecDeque<u8>); 3] = Default::default();
            for (index, operation, value) in steps {
                let (list, expected) = &mut lists[index];
                match operation {
                    0 | 1 => assert_eq!(pool.pop_front(list), expected.pop_front()),
                    2 => { pool.remove_matching(list, |value| value % 3 == 0, drop); expected.retain(|value| value % 3 != 0); }
                    3 => {
                        pool.insert_behind(list, value, |&&other| other < value);
                        expected.insert(expected.iter().take_while(|&&other| other < value).count(), value);
                    }
                    _ => { pool.push_back(list, value); expected.push_back(value); }
                }
                assert_eq!(pool.get_front(list), expected.front());
                assert!(pool.iter(list).eq(expected.iter()));
                assert_eq!(pool.get_length(), lists.iter().map(|(_, expected)| expected.len()).sum::<usize>());
            }
        }
    }
}
