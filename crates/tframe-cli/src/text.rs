//! Formatting for terminals.

/// Escapes control characters, so that text from a peer or a file cannot drive the terminal.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::new();
    for character in text.chars() {
        match character {
            '"' | '\'' | '\\' => escaped.push(character),
            _ => escaped.extend(character.escape_debug()),
        }
    }
    escaped
}
