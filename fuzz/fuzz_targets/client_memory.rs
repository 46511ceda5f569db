#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    tframe::attached::check_client_memory(input);
});
