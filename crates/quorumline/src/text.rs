//! Keeps users' text from breaking a line or driving a terminal. Keys, values, rights and addresses all pass through here
//! on their way to a terminal or a log.

use std::fmt::Write;

use serde::Serialize;

/// Control characters, Unicode's line breaks, and the marks that make a terminal show text in another order.
pub fn is_unsafe(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn escape(bytes: &[u8], needs_escape: impl Fn(char) -> bool) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            if needs_escape(character) {
                text.extend(character.escape_default());
            } else {
                text.push(character);
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}

/// For a field of a line of output. Backslashes are doubled, so that a script can recover the bytes.
pub fn field(bytes: impl AsRef<[u8]>) -> String {
    escape(bytes.as_ref(), |character| is_unsafe(character) || character == '\\')
}

/// For a line that people read, in which some parts may be quoted and escaped already.
pub fn line(text: &str) -> String {
    escape(text.as_bytes(), is_unsafe)
}

/// Like [`line`], but it keeps line breaks and tabs.
pub fn lines(bytes: impl AsRef<[u8]>) -> String {
    escape(bytes.as_ref(), |character| is_unsafe(character) && !matches!(character, '\n' | '\t'))
}

/// One line of JSON.
pub fn json(value: &impl Serialize) -> serde_json::Result<String> {
    serde_json::to_string(value).map(|json| escape_json(&json))
}

/// JSON needs an escape only below U+0020, yet terminals also obey U+009B and its neighbours. The result parses to the same value.
pub fn escape_json(json: &str) -> String {
    json.chars().fold(String::with_capacity(json.len()), |mut text, character| {
        if character > ' ' && is_unsafe(character) {
            write!(text, "\\u{:04x}", u32::from(character)).expect("a string takes any write");
        } else {
            text.push(character);
        }
        text
    })
}
