//! The front end's memory.

use std::os::fd::OwnedFd;

use anyhow::{Result, ensure};
use tframe_io::Mapping;

struct Region {
    /// In the front end, which uses virtual addresses for rings and buffers alike.
    address: u64,
    length: u64,
    file_offset: u64,
    mapping: Mapping,
}

#[derive(Default)]
pub(super) struct Memory(Vec<Region>);

impl Memory {
    /// Maps a region, given the four words that describe it in `SET_MEM_TABLE`.
    pub fn add_region(
        &mut self,
        [address, length, virtual_address, file_offset]: [u64; 4],
        file: &OwnedFd,
    ) -> Result<()> {
        let end = file_offset.saturating_add(length);
        ensure!(
            address == virtual_address,
            "the front end is a virtual machine"
        );
        ensure!(
            end <= rustix::fs::fstat(file)?.st_size as u64,
            "a memory region ends outside its file"
        );
        let mapping = Mapping::map_huge_pages(file, end as usize)?;
        self.0.push(Region {
            address,
            length,
            file_offset,
            mapping,
        });
        Ok(())
    }

    /// Returns a pointer to `length` bytes at the front end's `address`, if they are in one region.
    #[inline(always)]
    pub fn translate_address(&self, address: u64, length: usize) -> Option<*mut u8> {
        self.0.iter().find_map(|region| {
            let offset = address.wrapping_sub(region.address);
            (offset <= region.length && length as u64 <= region.length - offset).then(|| {
                region
                    .mapping
                    .get_pointer((region.file_offset + offset) as usize, length)
            })
        })
    }
}
