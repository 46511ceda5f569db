//! DPDK's environment abstraction layer (EAL), which a process initializes once.

use std::ffi::CString;
use std::io;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use tframe_io::{Context, Error};

use crate::{ffi, pool};

/// Serializes DPDK's control functions, which are not thread-safe.
pub fn lock_control() -> MutexGuard<'static, ()> {
    static LOCK: Mutex<()> = Mutex::new(());
    LOCK.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Initializes the EAL, unless an earlier call with the same `arguments` has.
pub fn initialize_eal(arguments: &[String]) -> Result<(), Error> {
    static FIRST_CALL: OnceLock<(Vec<String>, io::Result<()>)> = OnceLock::new();
    let command_line = build_command_line(arguments, tframe_io::list_allowed_cpus()?[0]);
    let (first_arguments, result) =
        FIRST_CALL.get_or_init(|| (arguments.into(), run_initialization(command_line)));
    if first_arguments != arguments {
        return Err(Error::InvalidParameter(format!(
            "dpdk.eal_arguments is {arguments:?}, but this process has initialized DPDK with \
             {first_arguments:?}; give all of its endpoints the same"
        )));
    }
    let advice =
        "reserve huge pages with `sysctl vm.nr_hugepages=512`, and check dpdk.eal_arguments";
    (result.as_ref().copied())
        .map_err(|cause| io::Error::other(format!("{cause}; {advice}")))
        .context("initialize DPDK")
}

fn build_command_line(arguments: &[String], main_cpu: usize) -> Vec<String> {
    let has_argument = |name: &str| arguments.iter().any(|argument| argument == name);
    // With one logical core the EAL starts no worker threads.
    let cores = format!("--lcores=0@{main_cpu}");
    let mut defaults = vec!["tframe", &cores, "--no-telemetry", "--log-level=*:error"];
    // Neither leaves files behind, so several processes can use DPDK.
    defaults.push(if has_argument("--no-huge") {
        "--no-shconf"
    } else {
        "--in-memory"
    });
    if !has_argument("--no-pci") {
        // An allow list, here of the host bridge, keeps the EAL from taking every NIC.
        defaults.push("--allow=0000:00:00.0");
    }
    defaults
        .into_iter()
        .map(String::from)
        .chain(arguments.iter().cloned())
        .collect()
}

fn run_initialization(command_line: Vec<String>) -> io::Result<()> {
    let initialize = move || {
        let pointers = command_line
            .into_iter()
            .map(|argument| Ok(CString::new(argument)?.into_raw()));
        let mut pointers = pointers.collect::<io::Result<Vec<_>>>()?;
        let argument_count = pointers.len() as _;
        pointers.push(std::ptr::null_mut());
        // SAFETY: This runs once, before any other DPDK function. The arguments are never freed.
        unsafe {
            ffi::tframe_log_to_stderr();
            if ffi::rte_eal_init(argument_count, pointers.leak().as_mut_ptr()) < 0 {
                return Err(ffi::get_last_error());
            }
            ffi::check_status(ffi::rte_mempool_register_ops(&pool::OPERATIONS))
        }
    };
    // The EAL pins the thread that initializes it.
    let thread = std::thread::Builder::new().spawn(initialize)?;
    thread.join().expect("the initialization does not panic")
}
