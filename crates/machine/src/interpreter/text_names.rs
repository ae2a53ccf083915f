//! Keywords and names of attributes that are instances of a subclass of `str`, such as the members of an enum.
//!
//! As in CPython, such a name keeps its class when it becomes a key. But a node of release 0.4 finds an attribute only by a
//! plain key, and the libraries of stored programs expect none other. So names are made plain in those programs, and while
//! an agent may hop to such a node. A build cannot know where its program will run. So it leaves the attributes of the
//! top levels' objects under plain names, and an agent gets their classes back when it asks for a `__dict__`.
//!
//! All but the test for a stored program can go once no cluster can have a node of release 0.4.

use foldhash::HashMap;

use crate::error::{Result, fault};
use crate::heap::{Id, Object, Region};
use crate::machine::Machine;
use crate::module::ModuleError;
use crate::program::{ModuleId, Program};
use crate::value::Value;

/// A global of the prelude. It lists pairs of a table and a name that the build has made plain.
const MADE_PLAIN: &str = "_names_made_plain";

pub(crate) type NamesByTable = HashMap<Value, Vec<Value>>;

impl Machine {
    /// Says that the cluster may still have nodes of release 0.4 or earlier.
    pub fn expect_older_nodes(&mut self) {
        self.may_meet_older_nodes = true;
    }

    /// What a keyword is as a key.
    pub(super) fn as_key(&self, name: Value) -> Result<Value> {
        let plain = self.heap.plain(name)?;
        let keeps_class = || !self.may_meet_older_nodes && self.program().is_built_after_0_4();
        Ok(if plain != name && keeps_class() { name } else { plain })
    }

    /// Sets an entry of the `__dict__` of an instance or a function. No lookup finds an attribute by a name's own `__hash__`.
    pub(super) fn set_in_own_dict(&mut self, dict: Value, name: Value, value: Value) -> Result<()> {
        match self.heap.insert(dict, self.as_key(name)?, value) {
            Err(error) if error.is_custom_key() => {
                self.heap.insert(dict, self.heap.plain(name)?, value)
            }
            inserted => inserted,
        }
        .map(drop)
    }

    /// Call this when the top levels have run.
    pub fn make_attribute_names_plain(&mut self) -> std::result::Result<(), ModuleError> {
        if self.names_with_classes()?.is_empty() {
            return Ok(());
        }
        self.collect_garbage()?;
        let names = self.names_with_classes()?;
        for &[table, name] in &names {
            self.heap.replace_key(table, self.heap.plain(name)?)?;
        }
        let globals = &self.program().module(ModuleId::PRELUDE).globals;
        let slot = *globals.get(MADE_PLAIN).ok_or_else(|| fault("the prelude is too old"))?;
        *self.heap.global_mut(slot)? = self.heap.new_list(names.concat())?;
        Ok(())
    }

    /// Each such name of an attribute, after its table.
    fn names_with_classes(&self) -> Result<Vec<[Value; 2]>> {
        let (heap, mut names) = (&self.heap, Vec::new());
        for index in 0..heap.slot_counts()[0] {
            let object = Value::object(Id::new(Region::Young, index));
            let table = match heap.peek(object) {
                Some(Object::Instance(it)) => heap.instance_dict(it).ok().flatten(),
                Some(Object::Class(_)) => Some(object),
                Some(Object::Function(it)) => heap
                    .dict(it.attributes)
                    .ok()
                    .and_then(|fields| heap.lookup_bits(fields, const { Value::name("__dict__") })),
                _ => None,
            };
            let Some((table, dict)) = table.and_then(|it| Some((it, heap.dict(it).ok()?))) else {
                continue;
            };
            if !dict.has_only_simple_keys() && !dict.has_custom_keys() {
                let is_of_subclass = |it: &Value| {
                    heap.str(it).is_ok() && matches!(heap.peek(*it), Some(Object::Instance(_)))
                };
                names.extend(dict.keys().filter(is_of_subclass).map(|name| [table, name]));
            }
        }
        Ok(names)
    }

    /// Gives their classes back to the names that the build has made plain in `original`. `table` is that, or a copy.
    pub(crate) fn restore_names(&mut self, original: Value, table: Value) -> Result<Value> {
        if let Some(names) = self.program().names_made_plain_in(original)
            && !self.may_meet_older_nodes
        {
            self.heap.charge(names.len())?;
            for name in names.clone() {
                self.heap.replace_key(table, name)?;
            }
        }
        Ok(table)
    }
}

impl Program {
    pub(crate) fn names_made_plain_in(&self, table: Value) -> Option<&Vec<Value>> {
        let by_table = self.names_made_plain.get_or_init(|| {
            let listed = self.global(ModuleId::PRELUDE, MADE_PLAIN).and_then(Value::as_object);
            let mut by_table = NamesByTable::default();
            if let Some(Object::List(pairs)) = listed.and_then(|it| self.objects.get(it.index())) {
                for &[table, name] in pairs.as_chunks().0 {
                    by_table.entry(table).or_default().push(name);
                }
            }
            by_table
        });
        by_table.get(&table)
    }
}
