//! Huge pages for a server's heap.

use std::ops::Range;

/// An allocator that reserves this much at once will carve the heap out of it. mimalloc takes a GiB.
const LEAST_RESERVED: usize = 256 << 20;

/// Asks Linux to back this process's heap with huge pages, where the machine leaves that to programs.
///
/// A server with thousands of connections touches new pages with nearly every request, and finding
/// them is slow in a virtual machine (journal/ceiling.md). The allocator does not ask for itself,
/// because a short command would then hold megabytes that it never uses.
pub fn prefer_huge_pages() {
    let Ok(mappings) = std::fs::read_to_string("/proc/self/maps") else { return };
    let heap = mapping_of(&mappings, mappings.as_ptr().addr());
    heap.filter(|heap| heap.len() >= LEAST_RESERVED).into_iter().for_each(advise);
}

fn mapping_of(mappings: &str, address: usize) -> Option<Range<usize>> {
    let range = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    mappings.lines().filter_map(range).find(|range| range.contains(&address))
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library makes this request safely")]
fn advise(mapping: Range<usize>) {
    let start = std::ptr::without_provenance_mut(mapping.start);
    // SAFETY: this advice changes neither the contents of memory nor the rights to it.
    unsafe { libc::madvise(start, mapping.len(), libc::MADV_HUGEPAGE) };
}

#[cfg(not(target_os = "linux"))]
fn advise(_: Range<usize>) {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_found_in_its_own_mapping() {
        let mappings =
            "1000-2000 r-xp 00000000 fe:00 7 /bin/a-b\n2000-a000 rw-p 00000000 00:00 0\n";
        assert_eq!(mapping_of(mappings, 0x2000), Some(0x2000..0xa000));
        assert_eq!(mapping_of(mappings, 0xa000), None);
    }
}
