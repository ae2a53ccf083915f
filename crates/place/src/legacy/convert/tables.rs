//! Rows, and the sessions of the clients that write them.

use waypoint_machine::TableOperation;

use super::Convert;
use crate::state::session::{Session, Sessions};
use crate::store::stored_tables::StoredTables;
use waypoint_place_v10 as v10;

impl Convert for v10::tables::Tables {
    type New = StoredTables;

    fn convert(self) -> StoredTables {
        let mut tables = StoredTables::default();
        for (table, rows) in self.tables {
            tables.create_with(table, rows.starting_at(""));
        }
        tables
    }
}

impl Convert for v10::tables::TableOperation {
    type New = TableOperation;

    fn convert(self) -> TableOperation {
        match self {
            Self::Check => TableOperation::Check,
            Self::Get { key } => TableOperation::Get { key },
            Self::Put { key, value } => TableOperation::Put { key, value },
            Self::Add { key, amount } => TableOperation::Add { key, amount },
            Self::Delete { key } => TableOperation::Delete { key },
            Self::Scan { prefix, after, limit } => TableOperation::Scan { prefix, after, limit },
        }
    }
}

impl Convert for v10::state::session::Sessions {
    type New = Sessions;

    fn convert(self) -> Sessions {
        let all = self.all.convert();
        let answer_bytes = all.values().map(Session::answer_bytes).sum();
        Sessions {
            all,
            first: self.first,
            newest: self.newest,
            uses: self.uses,
            last_sweep: self.last_sweep,
            answer_bytes,
        }
    }
}

impl Convert for v10::state::session::Session {
    type New = Session;

    fn convert(self) -> Session {
        Session {
            last_number: self.last_number,
            has_dropped_answers: self.last_number > 0 && self.last_answers.is_empty(),
            last_answers: self.last_answers,
            last_use: self.last_use,
        }
    }
}
