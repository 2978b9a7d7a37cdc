//! Session policies: as much of IAM's language as lent keys need. Anything else is refused. No I/O.

use serde::Deserialize;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub struct Policy {
    #[serde(rename = "Version")]
    _version: String,
    statement: Vec<Statement>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct Statement {
    effect: Effect,
    action: Patterns,
    resource: Patterns,
    condition: Option<Condition>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Effect {
    Allow,
    Deny,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct Condition {
    string_like: Key,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
enum Key {
    #[serde(rename = "s3:prefix")]
    Prefix(Patterns),
    /// No request to a store has it.
    #[serde(rename = "kms:ViaService")]
    Service(serde::de::IgnoredAny),
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Patterns {
    One(String),
    Any(Vec<String>),
}

impl Patterns {
    fn cover(&self, text: &str) -> bool {
        match self {
            Self::One(pattern) => fits(pattern, text),
            Self::Any(patterns) => patterns.iter().any(|pattern| fits(pattern, text)),
        }
    }
}

impl Policy {
    /// `path` is a bucket, or a bucket and a key. Only a listing has a `prefix`.
    pub fn allows(&self, action: &str, path: &str, prefix: Option<&str>) -> bool {
        let resource = format!("arn:aws:s3:::{path}");
        let has = |effect| {
            self.statement.iter().any(|it| {
                let meets = |it: &Condition| match &it.string_like {
                    Key::Prefix(patterns) => prefix.is_some_and(|it| patterns.cover(it)),
                    Key::Service(_) => false,
                };
                it.effect == effect
                    && it.action.cover(action)
                    && it.resource.cover(&resource)
                    && it.condition.as_ref().is_none_or(meets)
            })
        };
        has(Effect::Allow) && !has(Effect::Deny)
    }
}

/// `*` stands for any bytes, slashes too, and `?` for any one.
fn fits(pattern: &str, text: &str) -> bool {
    let (pattern, text) = (pattern.as_bytes(), text.as_bytes());
    let (mut at, mut read, mut star) = (0, 0, None);
    while read < text.len() {
        match (pattern.get(at), star) {
            (Some(b'*'), _) => (at, star) = (at + 1, Some((at + 1, read))),
            (Some(byte), _) if [b'?', text[read]].contains(byte) => (at, read) = (at + 1, read + 1),
            (_, Some((after, from))) => {
                (at, read, star) = (after, from + 1, Some((after, from + 1)))
            }
            (_, None) => return false,
        }
    }
    pattern[at..].iter().all(|byte| *byte == b'*')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_allowed_and_not_denied_passes() {
        let policy: Policy = serde_json::from_str(
            r#"{"Version":"2012-10-17","Statement":[
              {"Effect":"Allow","Action":"s3:*Object","Resource":["arn:aws:s3:::b/t/*-?.x"]},
              {"Effect":"Deny","Action":["s3:PutObject"],"Resource":"arn:aws:s3:::b/t/log/*"},
              {"Effect":"Allow","Action":"s3:ListBucket","Resource":"arn:aws:s3:::b",
               "Condition":{"StringLike":{"s3:prefix":"t/*"}}}]}"#,
        )
        .unwrap();
        let puts = |key| policy.allows("s3:PutObject", key, None);
        assert!(puts("b/t/a-b/c-1.x") && puts("b/t/-1.x"));
        assert!(
            !puts("b/t/log/a-1.x")
                && !puts("b/t/a-12.x")
                && !puts("b/t/a-1.xy")
                && !puts("b/u/a-1.x")
        );
        let lists = |prefix| policy.allows("s3:ListBucket", "b", prefix);
        assert!(lists(Some("t/")) && !lists(Some("t")) && !lists(None));
    }
}
