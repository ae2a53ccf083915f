//! Commands to create or drop a table that arrive late.

use waypoint_place::{Catalogue, CatalogueCommand, Command, Reply};

use crate::world::{HOME, World};

fn ask(world: &mut World, command: CatalogueCommand) -> Catalogue {
    let Reply::Catalogue(catalogue) = world.ask(HOME, Command::Catalogue(command)) else {
        panic!()
    };
    catalogue
}

fn change(name: &str, creates: bool, edition: (u64, u64)) -> CatalogueCommand {
    match creates {
        true => CatalogueCommand::Create { name: name.into(), edition },
        false => CatalogueCommand::Drop { name: name.into(), deletes_rows: true, edition },
    }
}

#[test]
fn a_command_that_finds_nothing_to_do_still_shuts_out_the_earlier_opposite_one() {
    let mut world = World::new();
    for exists in [false, true] {
        let edition = ask(&mut world, CatalogueCommand::List).edition;
        ask(&mut world, change("prices", exists, edition));
        let after = ask(&mut world, change("prices", !exists, edition));
        assert_eq!(after.rows_of("prices").is_some(), exists);

        ask(&mut world, change("other", !exists, after.edition));
        let after = ask(&mut world, change("prices", !exists, after.edition));
        assert_eq!(after.rows_of("prices").is_some(), !exists);
    }
}
