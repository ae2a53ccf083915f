//! Frozen heaps: the same encoding, with names that hold in any program.

use super::*;
use crate::{Module, ModuleError, Program};

fn top_level(earlier: &[&Module], unit: Unit) -> Machine {
    let earlier: Vec<Module> = earlier.iter().copied().cloned().collect();
    Machine::top_level(&earlier, unit, budget(1 << 30)).unwrap()
}

fn prelude() -> Module {
    with_everything(top_level(&[], unit("prelude"))).freeze().unwrap().remove(0)
}

/// Its global holds a bit of everything that a module can refer to.
fn build(earlier: &[&Module], name: &str, imports: &[&str]) -> Module {
    let mut unit = unit(name);
    unit.codes[0].constants.push(Constant::Str("a constant that the prelude lacks".into()));
    let mut machine = top_level(earlier, unit);
    let program = Arc::clone(machine.program());
    let mut items = Vec::new();
    for (id, module) in (0..).map(ModuleId).zip(&program.modules) {
        if module.name == name || imports.contains(&module.name.as_str()) {
            let function = Function {
                routine: module.top_level,
                defaults: program.global(id, "state").unwrap_or(Value::NONE),
                keyword_defaults: Value::module(id),
                cells: [].into(),
                attributes: Value::NONE,
            };
            items.push(machine.heap.allocate(Object::Function(Box::new(function))).unwrap());
            items.extend(&program.routine(module.top_level).constants);
        }
    }
    set_state(&mut machine, items);
    let module = machine.freeze().unwrap().remove(0);
    assert_eq!(hop(&machine).freeze().unwrap().remove(0).hash(), module.hash());
    module
}

#[test]
fn every_kind_of_object_can_be_frozen() {
    let program = Arc::new(Program::link(&[prelude()]).unwrap());
    let list = program.globals[0];
    assert_has_everything(&Heap::new(program, 0), list);
}

#[test]
fn a_module_does_not_depend_on_its_neighbours() {
    let prelude = prelude();
    let (stranger, library) = (build(&[&prelude], "stranger", &[]), build(&[&prelude], "lib", &[]));
    let alone = build(&[&prelude, &library], "main", &["lib"]);
    let in_company = build(&[&prelude, &stranger, &library], "main", &["lib"]);
    assert_eq!(alone.hash(), in_company.hash());

    let program = Arc::new(Program::link(&[prelude, library, stranger, alone]).unwrap());
    let heap = Heap::new(Arc::clone(&program), 0);
    let items = heap.items(program.globals[3]).unwrap();
    let Ok(Some(Object::Function(function))) = heap.object(items[0]) else { panic!() };
    assert_eq!(function.routine, program.modules[1].top_level);
    assert_eq!(function.defaults, program.globals[1]);
    assert_eq!(function.keyword_defaults, Value::module(ModuleId(1)));
    assert_eq!(items[1..4], program.routine(function.routine).constants);
}

#[test]
fn a_module_links_only_with_the_modules_that_it_depends_on() {
    let prelude = prelude();
    let library = build(&[&prelude], "lib", &[]);
    let main = build(&[&prelude, &library], "main", &["lib"]);
    let result = Program::link(&[prelude.clone(), main.clone()]);
    assert!(matches!(result, Err(ModuleError::MissingDependency { .. })));
    assert!(Program::link(&[prelude.clone(), main.clone(), library.clone()]).is_ok());

    // A dependency that links is still another program, so it cannot pass for the one asked for.
    let edited = build(&[&prelude], "lib", &["prelude"]);
    let hash = |lib| Program::link(&[prelude.clone(), lib, main.clone()]).unwrap().hash();
    assert_ne!(hash(library), hash(edited));
    let emptied = top_level(&[&prelude], unit("lib")).freeze().unwrap().remove(0);
    assert!(matches!(Program::link(&[prelude, emptied, main]), Err(ModuleError::Malformed(_))));
}

#[test]
fn a_forged_module_causes_no_panic() {
    let prelude = prelude();
    let main = build(&[&prelude], "main", &["prelude"]);
    for (earlier, module) in [(vec![], &prelude), (vec![prelude.clone()], &main)] {
        for forged in hostile::mutants(module.bytes()) {
            let Ok(forged) = Module::from_bytes(forged.into()) else { continue };
            _ = Program::link(&[earlier.clone(), vec![forged]].concat());
        }
    }
}
