//! An [`Error`] travels inside a gRPC status, under the nearest standard code.

use prost::Message;
use tonic::Status;

use crate::{Code, Error};

impl Error {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { code: code.into(), message: message.into(), ..Self::default() }
    }
}

impl From<Error> for Status {
    fn from(error: Error) -> Self {
        let code = match error.code() {
            Code::OutcomeUnknown => tonic::Code::Unknown,
            Code::Invalid => tonic::Code::InvalidArgument,
            Code::Busy => tonic::Code::ResourceExhausted,
            Code::Unavailable => tonic::Code::Unavailable,
            Code::IdReused => tonic::Code::AlreadyExists,
            Code::OutOfOrder | Code::PageExpired => tonic::Code::Aborted,
            Code::Trimmed | Code::FuturePosition => tonic::Code::OutOfRange,
            Code::Denied => tonic::Code::PermissionDenied,
            _ => tonic::Code::FailedPrecondition,
        };
        Status::with_details(code, &error.message, error.encode_to_vec().into())
    }
}

/// A status without details comes from gRPC itself, which cannot say what became of the request.
impl From<Status> for Error {
    fn from(status: Status) -> Self {
        match Error::decode(status.details()) {
            Ok(error) if !status.details().is_empty() => error,
            _ => match status.code() {
                tonic::Code::Unauthenticated | tonic::Code::PermissionDenied => {
                    Error::new(Code::Denied, status.message())
                }
                _ => Error::new(Code::OutcomeUnknown, status.message()),
            },
        }
    }
}
