//! An [`Error`] travels inside a gRPC status, under the nearest standard code.
//!
//! gRPC libraries take the details to be a `google.rpc.Status`, and Go's turns the whole status into
//! `INTERNAL` if its code is not the outer one. So the error is wrapped in that envelope.
//!
//! The status travels in HTTP/2 trailers. Most gRPC libraries accept only 8 KiB of those, and report more as
//! `RESOURCE_EXHAUSTED`, the code of `BUSY`. So a long message and a long list of keys are cut to fit.

use prost::Message;
use tonic::Status;

use crate::{Code, Error};

const ERROR_TYPE: &str = "type.googleapis.com/quorumline.v1.Error";

/// For the message and the details. The rest of the 8 KiB is for the other headers, and the overhead of each.
const TRAILER_BYTES_MAX: usize = 7500;
/// The message travels three times: once percent-encoded, and twice in base64. That is up to 5.7 times its size.
const MESSAGE_BYTES_MAX: usize = 1200;

/// `google.rpc.Status`.
#[derive(Message)]
struct Envelope {
    #[prost(int32, tag = 1)]
    code: i32,
    #[prost(string, tag = 2)]
    message: String,
    #[prost(message, repeated, tag = 3)]
    details: Vec<Any>,
}

/// `google.protobuf.Any`.
#[derive(Message)]
struct Any {
    #[prost(string, tag = 1)]
    type_url: String,
    #[prost(bytes, tag = 2)]
    value: Vec<u8>,
}

impl Error {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { code: code.into(), message: message.into(), ..Self::default() }
    }

    fn fit_in_trailers(&mut self) {
        // A message is long because it quotes the caller's input. The cause and the advice are at its two ends.
        if self.message.len() > MESSAGE_BYTES_MAX {
            let start = self.message.floor_char_boundary(MESSAGE_BYTES_MAX / 2);
            let end = self.message.ceil_char_boundary(self.message.len() - MESSAGE_BYTES_MAX / 2);
            self.message.replace_range(start..end, "...");
        }
        let mut current = std::mem::take(&mut self.current);
        let details_max = (TRAILER_BYTES_MAX - 3 * self.message.len()) * 3 / 4;
        let mut details = ERROR_TYPE.len() + self.message.len() + self.encoded_len();
        current.retain(|key| {
            details += 1 + prost::length_delimiter_len(key.encoded_len()) + key.encoded_len();
            self.current_omitted += u32::from(details > details_max);
            details <= details_max
        });
        self.current = current;
    }
}

impl From<Error> for Status {
    fn from(mut error: Error) -> Self {
        error.fit_in_trailers();
        let code = match error.code() {
            Code::OutcomeUnknown => tonic::Code::Unknown,
            Code::Invalid => tonic::Code::InvalidArgument,
            Code::Busy | Code::QuotaExceeded | Code::DiskFull => tonic::Code::ResourceExhausted,
            Code::Unavailable => tonic::Code::Unavailable,
            Code::IdReused | Code::LeaseExists => tonic::Code::AlreadyExists,
            Code::OutOfOrder | Code::PageExpired => tonic::Code::Aborted,
            Code::Trimmed | Code::FuturePosition | Code::Compacted | Code::FutureRevision => {
                tonic::Code::OutOfRange
            }
            Code::Denied => tonic::Code::PermissionDenied,
            _ => tonic::Code::FailedPrecondition,
        };
        let details = vec![Any { type_url: ERROR_TYPE.into(), value: error.encode_to_vec() }];
        let envelope = Envelope { code: code.into(), message: error.message, details };
        Status::with_details(code, &envelope.message, envelope.encode_to_vec().into())
    }
}

/// A status without details comes from gRPC itself, which cannot say what became of the request.
impl From<Status> for Error {
    fn from(status: Status) -> Self {
        let details = Envelope::decode(status.details()).unwrap_or_default().details;
        match details.iter().find(|any| any.type_url == ERROR_TYPE).map(|any| Error::decode(&*any.value)) {
            Some(Ok(error)) => error,
            _ => match status.code() {
                tonic::Code::Unauthenticated | tonic::Code::PermissionDenied => {
                    Error::new(Code::Denied, status.message())
                }
                _ => Error::new(Code::OutcomeUnknown, status.message()),
            },
        }
    }
}
