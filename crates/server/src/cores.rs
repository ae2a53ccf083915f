//! Which cores the process's threads run on. Only Linux tells that, and lets a program choose.

pub use self::system::{Thread, allowed, current};

pub type Core = usize;

#[cfg(target_os = "linux")]
mod system {
    use rustix::process::getpid;
    use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

    use super::Core;

    /// Those of the process's first thread, which an operator may change while the node runs.
    pub fn allowed() -> Vec<Core> {
        let Ok(allowed) = sched_getaffinity(Some(getpid())) else { return Vec::new() };
        (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect()
    }

    /// This needs no system call.
    pub fn current() -> Core {
        sched_getcpu()
    }

    #[derive(Clone, Copy)]
    pub struct Thread(Pid);

    impl Thread {
        pub fn current() -> Thread {
            Thread(gettid())
        }

        /// If this fails, the thread runs where it would have.
        pub fn confine(self, cores: &[Core]) {
            let mut set = CpuSet::new();
            cores.iter().for_each(|core| set.set(*core));
            let _ = sched_setaffinity(Some(self.0), &set);
        }

        /// Lets it use all the [`allowed`] cores again.
        pub fn release(self) {
            let _ = sched_getaffinity(Some(getpid()))
                .and_then(|all| sched_setaffinity(Some(self.0), &all));
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use super::Core;

    pub fn allowed() -> Vec<Core> {
        Vec::new()
    }

    pub fn current() -> Core {
        0
    }

    #[derive(Clone, Copy)]
    pub struct Thread;

    impl Thread {
        pub fn current() -> Thread {
            Thread
        }

        pub fn confine(self, _: &[Core]) {}

        pub fn release(self) {}
    }
}
