//! Where a statement's text names its parameters.
//!
//! A `$1` in a literal or a comment counts too. That costs a question to the server, or makes a caller more careful.

use std::collections::BTreeMap;
use std::ops::Range;

use waypoint_place::outside::without_comments;

pub struct Mentions<'a> {
    sql: &'a str,
    code: String,
    /// For each parameter, the bytes that name it.
    spans: Vec<Vec<Range<usize>>>,
}

impl<'a> Mentions<'a> {
    pub fn new(sql: &'a str, parameters: usize) -> Self {
        let mut spans = vec![Vec::new(); parameters];
        for (start, _) in sql.match_indices('$') {
            let end = start + 1 + sql[start + 1..].bytes().take_while(u8::is_ascii_digit).count();
            let index = sql[start + 1..end].parse::<usize>().ok().and_then(|it| it.checked_sub(1));
            if let Some(own) = index.and_then(|it| spans.get_mut(it)) {
                own.push(start..end);
            }
        }
        Mentions { sql, code: without_comments(sql), spans }
    }

    pub fn of(&self, index: usize) -> &[Range<usize>] {
        &self.spans[index]
    }

    /// Whether the mention itself, and not its cast, may be an operand of `*` or `/`.
    pub fn is_factor(&self, span: &Range<usize>) -> bool {
        let mut sides = (self.code[..span.start].trim_end(), self.code[span.end..].trim_start());
        while let (Some(before), Some(after)) =
            (sides.0.strip_suffix('('), sides.1.strip_prefix(')'))
        {
            sides = (before.trim_end(), after.trim_start());
        }
        let (before, after) = sides;
        // `operator(pg_catalog.*)` is one too.
        let is_spelled_out = after.get(..8).is_some_and(|it| it.eq_ignore_ascii_case("operator"));
        let follows = before.trim_end_matches(')').trim_end().ends_with(['*', '/']);
        follows && !after.starts_with("::") || after.starts_with(['*', '/']) || is_spelled_out
    }

    /// The statement with a further parameter in the place of each of those mentions.
    pub fn set_apart<'s>(&self, spans: impl IntoIterator<Item = &'s Range<usize>>) -> String {
        let mut numbered = Vec::from_iter(spans.into_iter().zip(self.spans.len() + 1..));
        numbered.sort_by_key(|(span, _)| span.start);
        let (mut sql, mut copied) = (String::new(), 0);
        for (span, number) in numbered {
            sql += &format!("{}${number}", &self.sql[copied..span.start]);
            copied = span.end;
        }
        sql + &self.sql[copied..]
    }

    /// Divides several mentions by the word before them, so that those of one column of many rows stay together. Or else in half.
    pub fn divide<T: Copy>(&self, group: &[T], start: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
        let mut parts = BTreeMap::<_, Vec<T>>::new();
        for mention in group {
            let before = self.sql[..start(mention)].trim_end();
            let word = before.rsplit(|it: char| it.is_whitespace() || it.is_ascii_digit()).next();
            parts.entry(word).or_default().push(*mention);
        }
        if parts.len() == 1 {
            return group.chunks(group.len().div_ceil(2)).map(<[T]>::to_vec).collect();
        }
        let mut parts = Vec::from_iter(parts.into_values());
        parts.sort_by_key(|it| start(&it[0]));
        parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_mention_is_set_apart() {
        let mentions = Mentions::new("select 'é$', $1 || $2, $1, $12, $0", 2);
        assert_eq!((mentions.of(0).len(), mentions.of(1).len()), (2, 1));
        assert_eq!(mentions.set_apart([&mentions.of(0)[1]]), "select 'é$', $1 || $2, $3, $12, $0");
    }

    #[test]
    fn a_factor_is_told_from_a_cast_through_comments_and_parentheses() {
        let is_factor = |sql: &str| {
            let mentions = Mentions::new(sql, 1);
            mentions.is_factor(&mentions.of(0)[0])
        };
        for sql in [
            "'--', 3 * -- é\n (($1))",
            "$1 /* a */ / 2",
            "(2 * $1)::numeric",
            "3 operator(*) $1",
            "$1 OPERATOR(*) 3",
        ] {
            assert!(is_factor(sql), "{sql}");
        }
        for sql in [
            "/* b */ $1",
            "$1::numeric * 2",
            "2 * $1::numeric",
            "2 / ($1)::numeric",
            "2 * cast($1 as numeric)",
        ] {
            assert!(!is_factor(sql), "{sql}");
        }
    }

    #[test]
    fn rows_are_divided_into_columns_and_then_in_half() {
        let mentions = Mentions::new("values (7, $1, to_jsonb($2)), (8, $3, to_jsonb($4))", 4);
        let start = |it: &usize| mentions.of(*it)[0].start;
        assert_eq!(mentions.divide(&[0, 1, 2, 3], start), [[0, 2], [1, 3]]);
        assert_eq!(mentions.divide(&[1, 3], start), [[1], [3]]);
    }
}
