//! How a report shows decimals, dates and their like: as their `repr` would, but from their fields,
//! because a report runs no code. Anything unexpected gives `None`, and is shown as any other object.

use super::layout::{Contents, Layout, class_path};
use crate::heap::{Heap, View};
use crate::library::modules::decimal;
use crate::library::packed;
use crate::value::Value;

struct Fields<'a> {
    heap: &'a Heap,
    instance: Value,
}

pub fn of(heap: &Heap, instance: Value) -> Option<String> {
    let fields = Fields { heap, instance };
    match &*fields.class()? {
        "decimal.Decimal" => Some(format!("Decimal('{}')", fields.decimal()?)),
        "datetime.date" => Some(format!("datetime.date({})", fields.date()?)),
        "datetime.datetime" => {
            let (date, time) = (fields.date()?, fields.time()?);
            Some(format!("datetime.datetime({date}, {time}{}{})", fields.fold()?, fields.zone()?))
        }
        "datetime.time" => {
            Some(format!("datetime.time({}{}{})", fields.time()?, fields.zone()?, fields.fold()?))
        }
        "datetime.timedelta" => fields.duration(),
        "fractions.Fraction" => {
            Some(format!("Fraction({})", fields.listed(&["_numerator", "_denominator"])?))
        }
        "uuid.UUID" => fields.uuid(),
        _ => fields.as_zone(),
    }
}

/// `<State.OPEN: 'open'>`.
pub fn layout_of_member(heap: &Heap, instance: Value) -> Option<Layout> {
    let fields = Fields { heap, instance };
    fields.get("__objclass__")?;
    let opening = format!("<{}.{}: ", heap.bare_type_name(instance), fields.text("_name_")?).into();
    let (contents, cycle) = (Contents::One(fields.get("_value_")?), Some("...".into()));
    Some(Layout { container: instance, opening, contents, closing: ">", cycle })
}

impl<'a> Fields<'a> {
    fn class(&self) -> Option<String> {
        class_path(self.heap, self.heap.class_of(self.instance).ok()?).ok()
    }

    fn get(&self, name: &str) -> Option<Value> {
        let instance = self.heap.instance(self.instance).ok()??;
        match instance.packed() {
            Some(_) => packed::attribute(self.heap, instance, Value::short_str(name)?),
            None => self.heap.lookup_str(self.heap.dict(instance.attributes).ok()?, name).ok()?,
        }
    }

    fn inner(&self, name: &str) -> Option<Fields<'a>> {
        Some(Fields { heap: self.heap, instance: self.get(name)? })
    }

    fn number(&self, name: &str) -> Option<i64> {
        self.get(name)?.as_int()
    }

    fn text(&self, name: &str) -> Option<String> {
        self.heap.str(&self.get(name)?).ok().map(str::to_owned)
    }

    fn listed(&self, names: &[&str]) -> Option<String> {
        let numbers = names.iter().map(|name| Some(self.number(name)?.to_string()));
        Some(numbers.collect::<Option<Vec<_>>>()?.join(", "))
    }

    fn decimal(&self) -> Option<String> {
        let sign = if self.number("_sign__")? == 0 { "" } else { "-" };
        let digits = self.heap.packed(self.instance).map(|it| decimal::digits(it.0));
        let digits = digits.or_else(|| self.text("_int__"))?;
        let Some(exponent) = self.number("_exp__") else {
            return Some(match &*self.text("_exp__")? {
                "F" => format!("{sign}Infinity"),
                "n" => format!("{sign}NaN{digits}"),
                _ => format!("{sign}sNaN{digits}"),
            });
        };
        let before_point = exponent.checked_add(digits.len() as i64)?;
        let (point, suffix) = match exponent <= 0 && before_point > -6 {
            true => (before_point, String::new()),
            false => (1, format!("E{:+}", before_point.checked_sub(1)?)),
        };
        let digits = "0".repeat((1 - point).max(0) as usize) + &digits;
        let (whole, fraction) = digits.split_at_checked(point.max(1) as usize)?;
        Some([sign, whole, if fraction.is_empty() { "" } else { "." }, fraction, &suffix].concat())
    }

    fn date(&self) -> Option<String> {
        self.listed(&["_year__", "_month__", "_day__"])
    }

    fn time(&self) -> Option<String> {
        let names = ["_hour__", "_minute__", "_second__", "_microsecond__"];
        let last = names.iter().rposition(|name| self.number(name) != Some(0));
        self.listed(&names[..=last.unwrap_or(0).max(1)])
    }

    fn fold(&self) -> Option<&'static str> {
        Some(if self.number("_fold__")? == 0 { "" } else { ", fold=1" })
    }

    fn zone(&self) -> Option<String> {
        let zone = self.inner("_tzinfo__")?;
        Some(if zone.instance.is_none() {
            String::new()
        } else {
            format!(", tzinfo={}", zone.as_zone()?)
        })
    }

    fn as_zone(&self) -> Option<String> {
        let class = self.class()?;
        if class.starts_with("zoneinfo.") {
            return Some(format!("zoneinfo.ZoneInfo(key='{}')", self.text("_key")?));
        }
        let offset =
            self.inner("_offset__").filter(|_| class == "datetime.timezone")?.duration()?;
        Some(match self.text("_name__") {
            Some(name) => format!("datetime.timezone({offset}, '{name}')"),
            None if offset == "datetime.timedelta(0)" => "datetime.timezone.utc".to_owned(),
            None => format!("datetime.timezone({offset})"),
        })
    }

    fn duration(&self) -> Option<String> {
        let mut parts = Vec::new();
        for name in ["days", "seconds", "microseconds"] {
            let count = self.number(&format!("_{name}__"))?;
            parts.extend((count != 0).then(|| format!("{name}={count}")));
        }
        let parts = if parts.is_empty() { "0".to_owned() } else { parts.join(", ") };
        Some(format!("datetime.timedelta({parts})"))
    }

    fn uuid(&self) -> Option<String> {
        let number = match self.heap.view(&self.get("int")?).ok()? {
            View::Int(number) => u128::try_from(number).ok()?,
            View::BigInt(number) => u128::try_from(number).ok()?,
            _ => return None,
        };
        let digits = format!("{number:032x}");
        let groups = [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]);
        Some(format!("UUID('{}')", groups.join("-")))
    }
}
