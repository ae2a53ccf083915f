//! The node's health: whether its disk has hung, and whether it is short of CPU.

mod cpu;
mod disk;

pub use self::cpu::CpuWatch;
pub use self::disk::DiskWatch;
