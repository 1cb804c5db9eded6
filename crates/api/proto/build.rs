//! Compiles every file in `proto/` with a Rust compiler, so that nobody needs `protoc`.

use std::{env, error::Error, fs, path::Path};

use prost::Message;
use protox::prost_reflect::{DescriptorPool, MessageDescriptor};

const ROOT: &str = "../../../proto";
const PRINTED_AS_JSON: &[&str] = &[
    "CertificateView",
    "QuotasResponse",
    "Quota",
    "Amounts",
    "StatusResponse",
    "CatchUp",
    "FollowerView",
    "FollowersResponse",
    "ReplicaView",
    "LinkView",
    "Member",
    "MembersResponse",
    "StreamInfo",
    "TopResponse",
    "ServiceLoad",
    "KeyLoad",
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={ROOT}");
    let mut files = fs::read_dir(Path::new(ROOT).join("quorumline/v1"))?
        .map(|file| Ok(file?.path()))
        .collect::<std::io::Result<Vec<_>>>()?;
    files.sort();

    let descriptors = protox::compile(files, [ROOT])?;
    fs::write(Path::new(&env::var("OUT_DIR")?).join("descriptors.bin"), descriptors.encode_to_vec())?;
    let pool = DescriptorPool::from_file_descriptor_set(descriptors.clone())?;
    let schemas = String::from_iter(pool.all_messages().map(|message| schema(&message)));
    fs::write(Path::new(&env::var("OUT_DIR")?).join("schemas.rs"), schemas)?;
    let mut builder = tonic_prost_build::configure()
        .bytes(".")
        .boxed(".quorumline.v1.Entry.meta")
        .boxed(".quorumline.v1.AppendRequest.operation.txn")
        .boxed(".quorumline.v1.AppendRequest.operation.roll_back")
        .boxed(".quorumline.v1.AppendResponse.txn")
        .btree_map(".quorumline.v1.QuotasResponse")
        .codec_path("crate::codec::Codec");
    for message in PRINTED_AS_JSON {
        builder = builder.type_attribute(format!(".quorumline.v1.{message}"), "#[derive(serde::Serialize)]");
    }
    let builder =
        builder.field_attribute(".quorumline.v1.MembersResponse.retention_changes", "#[serde(skip)]");
    builder.compile_fds(descriptors)?;
    Ok(())
}

/// The source of a `Schema`, as `src/schema.rs` defines that. Messages can contain themselves, so each is a static.
fn schema(message: &MessageDescriptor) -> String {
    let name =
        |message: &MessageDescriptor| message.full_name().replace("quorumline.v1.", "").replace('.', "_");
    let fields = message.fields().map(|field| match field.kind().as_message() {
        Some(inner) => format!("({}, Some(&{})),", field.number(), name(inner)),
        None => format!("({}, None),", field.number()),
    });
    format!("pub static {}: Schema = Schema(&[{}]);\n", name(message), String::from_iter(fields))
}
