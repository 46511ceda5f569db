//! The selection of methods by name.

use std::str::FromStr;

/// One method, parsed from `package.Service/Method`, or all methods of `package.Service`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MethodPattern {
    /// A method's path, or a service's with its final slash.
    path: String,
}

/// A text is not a [`MethodPattern`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not package.Service or package.Service/Method")]
pub struct MethodPatternError(String);

impl FromStr for MethodPattern {
    type Err = MethodPatternError;

    fn from_str(text: &str) -> Result<Self, MethodPatternError> {
        let is_identifier = |part: &str| {
            !part.is_empty()
                && part
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
        };
        let name = text.strip_prefix('/').unwrap_or(text);
        let (service, method) = match name.split_once('/') {
            Some((service, method)) => (service, Some(method)),
            None => (name, None),
        };
        if !service.split('.').chain(method).all(is_identifier) {
            return Err(MethodPatternError(text.into()));
        }
        let path = format!("/{service}/{}", method.unwrap_or_default());
        Ok(Self { path })
    }
}

impl MethodPattern {
    pub(super) fn matches_path(&self, path: &str) -> bool {
        (path.strip_prefix(&self.path))
            .is_some_and(|rest| rest.is_empty() || self.path.ends_with('/'))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pattern_matches_whole_names_only() {
        let paths = ["/kv.Store/Get", "/kv.Store/GetAndSet", "/kv.StoreAdmin/Get"];
        for (text, expected) in [
            ("kv.Store/Get", [true, false, false]),
            ("/kv.Store/Get", [true, false, false]),
            ("kv.Store", [true, true, false]),
        ] {
            let pattern: MethodPattern = text.parse().unwrap();
            assert_eq!(paths.map(|path| pattern.matches_path(path)), expected);
        }
    }

    #[test]
    fn malformed_pattern_is_refused() {
        for text in [
            "",
            "/",
            "kv.Store/",
            "kv.Store/*",
            "kv..Store",
            "kv.Store/Get/More",
        ] {
            assert_eq!(
                text.parse::<MethodPattern>(),
                Err(MethodPatternError(text.into()))
            );
        }
    }
}
