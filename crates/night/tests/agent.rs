//! Runs the real agent on a bare machine, saved and restored at every hop, to hold it against the
//! checker and to weigh what it carries.

use std::collections::HashMap;
use std::sync::Arc;

use waypoint_compiler::Sources;
use waypoint_machine::{Answer, Budget, Ending, Machine, Program, Request, Stop, TableOperation};
use waypoint_night::checker::Checker;
use waypoint_night::workload::{self, Shape, StateSize, Workload};
use waypoint_night::{AGENT_FILE, AGENT_SOURCE};

/// The route, the findings, the hop times and the frames.
const BESIDE_CARGO_BYTES: u64 = 2500;
/// A large image has a checksum for each part.
const PART_BYTES: u64 = 8 << 10;
const PART_ENTRY_BYTES: u64 = 12;

struct World {
    workload: Arc<Workload>,
    here: usize,
    rows: HashMap<(usize, String), String>,
    image_sizes: Vec<u64>,
}

impl World {
    fn run(&mut self, agent: u64) -> String {
        let sources = Sources::single(AGENT_FILE, AGENT_SOURCE);
        let built = waypoint_compiler::build(&sources, Budget::default()).unwrap();
        let program = Arc::new(Program::link(&built.modules).unwrap());
        let arguments = self.workload.arguments(&self.workload.plan(agent));
        let mut machine = Machine::launch(program, &arguments, b"", Budget::default()).unwrap();
        loop {
            let answer = match machine.run() {
                Stop::Request(Request::Go { place, .. }) => self.hop(&mut machine, &place),
                Stop::Request(request) => self.answer(request),
                Stop::Ended(Ending::Json(result)) => return result,
                other => panic!("{other:?}"),
            };
            machine.resume(answer);
        }
    }

    fn hop(&mut self, machine: &mut Machine, place: &str) -> Answer {
        let image = machine.save().unwrap();
        self.image_sizes.push(image.len() as u64);
        self.here = self.workload.depots().iter().position(|depot| depot == place).unwrap();
        *machine = Machine::restore(machine.program().clone(), image, Budget::default()).unwrap();
        Answer::Arrived
    }

    fn answer(&mut self, request: Request) -> Answer {
        match request {
            Request::Now => Answer::Number(1e9),
            Request::Here => Answer::Text(self.workload.depots()[self.here].clone()),
            Request::Table { operation: TableOperation::Get { key }, .. } => {
                let sku = workload::sku_of_key(&key).unwrap();
                let qty = self.workload.opening_quantity(self.here, sku);
                let opening = format!(r#"{{"qty": {qty}, "rev": 0}}"#);
                Answer::Json(self.rows.entry((self.here, key)).or_insert(opening).clone())
            }
            Request::Table { operation: TableOperation::Put { key, value }, .. } => {
                self.rows.insert((self.here, key), value);
                Answer::Done
            }
            other => panic!("{other:?}"),
        }
    }
}

/// Checks a few agents, and returns the size of every image that they travelled as.
fn image_sizes(shape: Shape, bytes: u64) -> Vec<u64> {
    let depots = (0..5).map(|depot| format!("depot-{depot}")).collect();
    let workload = Arc::new(Workload::new(9, 3, depots, StateSize::Bytes(bytes), shape).unwrap());
    let checker = Checker::new(workload.clone());
    let mut world = World { workload, here: 0, rows: HashMap::new(), image_sizes: Vec::new() };
    for agent in 0..3 {
        checker.check_result(&workload::launch_id(agent), &world.run(agent));
    }
    assert_eq!(checker.take_verdict().violations.examples, []);
    world.image_sizes
}

#[test]
fn a_blob_travels_at_its_stated_size_and_arrives_with_the_checkers_digest() {
    for bytes in [0, 2048, 5001, 100_000, 4 << 20] {
        let sizes = image_sizes(Shape::Blob, bytes);
        let expected = bytes..bytes + bytes / PART_BYTES * PART_ENTRY_BYTES + BESIDE_CARGO_BYTES;
        assert!(sizes.iter().all(|size| expected.contains(size)), "{bytes}: {sizes:?}");
    }
}

#[test]
fn records_travel_at_their_packed_size_and_arrive_with_the_checkers_digest() {
    for bytes in [0, 2048, 5001, 100_000, 4 << 20] {
        let sizes = image_sizes(Shape::Records, bytes);
        // A line is reckoned at 80 bytes, and an image packs it into about 66.
        let expected = bytes * 80 / 100..bytes * 89 / 100 + 2 * BESIDE_CARGO_BYTES;
        assert!(sizes.iter().all(|size| expected.contains(size)), "{bytes}: {sizes:?}");
    }
}
