/// The restorer's own addresses. The kernel places executables and mappings terabytes away from here.
pub const HOME: core::ops::Range<usize> = 0x4000_0000_0000..0x4000_1000_0000;
