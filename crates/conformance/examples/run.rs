//! Runs a file's top level, and then its `main` on a host in which nothing fails. It needs none of the
//! server, so it builds quickly: `cargo run -p waypoint-conformance --example run -- FILE [IMPORT PATH…]`.

use std::process::ExitCode;
use std::sync::Arc;

use waypoint_compiler::{BuildError, Sources, build};
use waypoint_conformance::{Mode, World};
use waypoint_machine::{Budget, Program};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const FUEL: u64 = 3_000_000_000;

fn main() -> ExitCode {
    let file = std::env::args().nth(1).expect("a file is named");
    let sources = Sources::at(file).with_import_paths(std::env::args().skip(2).map(Into::into));
    match build(&sources, Budget { fuel: FUEL, ..Budget::default() }) {
        Ok(built) => {
            print!("{}", built.output);
            let program = Arc::new(Program::link(&built.modules).expect("a new build links"));
            if program.has_main() {
                let world = World::run(program, Mode::Plain);
                print!("{}", world.output);
                world.failures.iter().for_each(|failure| println!("{}", failure.traceback));
            }
            ExitCode::SUCCESS
        }
        Err(error) => {
            if let BuildError::Failed { output, .. } = &error {
                print!("{output}");
            }
            println!("{error}");
            ExitCode::FAILURE
        }
    }
}
