//! The Rust API, made blocking for Java. The public classes are in `../java`.
//!
//! There is one native method. It takes a [`Call`] as JSON, and gives its value or its failure as
//! JSON. Rows and schemas cross beside that, by Arrow's C data interface. No type of ours is in its
//! signature, so one copy of this library can serve every class loader.

mod c_data;
mod cast;
mod changes;
mod condition;
mod edits;
mod failure;
mod feed;
mod handles;
mod lake;
mod names;
mod read;
mod runtime;
mod table;
mod values;
mod write;

use std::panic::{AssertUnwindSafe, catch_unwind};

use jni::errors::ThrowRuntimeExAndDefault;
use jni::objects::{JByteArray, JClass};
use jni::{EnvUnowned, jni_sig, jni_str};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::failure::{Failure, Result, invalid};
use crate::runtime::Caller;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Call {
    Lake(lake::Call),
    Names(names::Call),
    Table(table::Call),
    Write(write::Call),
    Edits(edits::Call),
    Read(read::Call),
    Changes(changes::Call),
    Handles(handles::Call),
    /// Lets the tests see what a bug would do, on the caller's thread or on one of ours.
    #[cfg(debug_assertions)]
    Panic {
        in_task: bool,
    },
}

fn run(request: &[u8], caller: &mut Caller<'_>) -> Result<Value> {
    let _for_destructors = runtime::get()?.enter();
    match serde_json::from_slice(request).map_err(invalid)? {
        Call::Lake(call) => call.run(caller),
        Call::Names(call) => call.run(caller),
        Call::Table(call) => call.run(caller),
        Call::Write(call) => call.run(caller),
        Call::Edits(call) => call.run(caller),
        Call::Read(call) => call.run(caller),
        Call::Changes(call) => call.run(caller),
        Call::Handles(call) => call.run(),
        #[cfg(debug_assertions)]
        Call::Panic { in_task } => {
            let panic = || std::panic::resume_unwind(Box::new("as asked"));
            if in_task { caller.wait(async move { panic() }) } else { Ok(panic()?) }
        }
    }
}

/// `dev.ledgerline.bridge.Bridge.call`.
#[allow(unsafe_code, reason = "the JVM finds it by this name")]
#[unsafe(no_mangle)]
pub extern "system" fn Java_dev_ledgerline_bridge_Bridge_call<'local>(
    mut env: EnvUnowned<'local>,
    bridge: JClass<'local>,
    request: JByteArray<'local>,
) -> JByteArray<'local> {
    let outcome = env.with_env(|env| {
        let request = env.convert_byte_array(&request)?;
        let mut is_interrupted = || {
            let answer =
                env.call_static_method(&bridge, jni_str!("isInterrupted"), jni_sig!("()Z"), &[]);
            answer.and_then(|it| it.z()).unwrap_or(true)
        };
        let work = || run(&request, &mut Caller::new(&mut is_interrupted));
        let result = catch_unwind(AssertUnwindSafe(work));
        let reply = match result.unwrap_or_else(|panic| Err(Failure::of_panic(&*panic))) {
            Ok(value) => json!({ "value": value }),
            Err(failure) => json!({ "failure": failure.describe() }),
        };
        env.byte_array_from_slice(reply.to_string().as_bytes())
    });
    outcome.resolve::<ThrowRuntimeExAndDefault>()
}
