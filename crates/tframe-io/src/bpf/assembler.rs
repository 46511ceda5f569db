//! The subset of eBPF that the programs use.

use std::os::fd::{AsRawFd, OwnedFd};

use libc::{BPF_ALU, BPF_IMM, BPF_JMP, BPF_LD, BPF_LDX, BPF_MEM, BPF_STX, BPF_X};

pub(super) const MOVE: u32 = 0xb0;
pub(super) const JUMP_IF_NOT_EQUAL: u32 = 0x50;
const ALU_64: u32 = 0x07;
const JUMP_32: u32 = 0x06;
const DOUBLE_WORD: u32 = 0x18;
const CALL: u32 = 0x80;
const EXIT: u32 = 0x90;
const TO_BIG_ENDIAN: u32 = 0xd8;
const MAP_DESCRIPTOR: Register = Register(1);

#[derive(Clone, Copy)]
pub(super) struct Register(pub(super) u8);

#[derive(Clone, Copy)]
pub(super) enum Operand {
    Register(Register),
    Immediate(i32),
}

impl From<Register> for Operand {
    fn from(register: Register) -> Self {
        Self::Register(register)
    }
}

impl From<i32> for Operand {
    fn from(value: i32) -> Self {
        Self::Immediate(value)
    }
}

#[repr(C)]
#[derive(Clone, Copy)]
pub(super) struct Instruction {
    code: u8,
    registers: u8,
    offset: i16,
    immediate: i32,
}

/// The jumps to a position that has not been reached yet.
#[derive(Default)]
pub(super) struct Label(Vec<usize>);

#[derive(Default)]
pub(super) struct Assembler(pub(super) Vec<Instruction>);

impl Assembler {
    fn emit(
        &mut self,
        code: u32,
        destination: Register,
        source: Register,
        offset: isize,
        immediate: i32,
    ) -> &mut Self {
        let [low, high] = if cfg!(target_endian = "little") {
            [destination, source]
        } else {
            [source, destination]
        };
        self.0.push(Instruction {
            code: code as u8,
            registers: high.0 << 4 | low.0,
            offset: offset as i16,
            immediate,
        });
        self
    }

    fn emit_with_operand(
        &mut self,
        code: u32,
        destination: Register,
        operand: Operand,
    ) -> &mut Self {
        match operand {
            Operand::Register(source) => self.emit(code | BPF_X, destination, source, 0, 0),
            Operand::Immediate(value) => self.emit(code, destination, Register(0), 0, value),
        }
    }

    /// Emits a 64-bit operation.
    pub(super) fn compute(
        &mut self,
        operation: u32,
        destination: Register,
        operand: impl Into<Operand>,
    ) -> &mut Self {
        self.emit_with_operand(ALU_64 | operation, destination, operand.into())
    }

    /// Converts the low 16 bits of a register from network byte order.
    pub(super) fn convert_u16(&mut self, register: Register) -> &mut Self {
        self.emit(BPF_ALU | TO_BIG_ENDIAN, register, Register(0), 0, 16)
    }

    pub(super) fn load(
        &mut self,
        size: u32,
        destination: Register,
        base: Register,
        offset: usize,
    ) -> &mut Self {
        self.emit(
            BPF_LDX | BPF_MEM | size,
            destination,
            base,
            offset as isize,
            0,
        )
    }

    pub(super) fn store(
        &mut self,
        size: u32,
        base: Register,
        offset: isize,
        source: Register,
    ) -> &mut Self {
        self.emit(BPF_STX | BPF_MEM | size, base, source, offset, 0)
    }

    /// Loads from the packet of the socket buffer in register 6 into register 0, in host byte order.
    pub(super) fn load_packet(&mut self, size: u32, offset: usize) -> &mut Self {
        self.emit(
            BPF_LD | libc::BPF_ABS | size,
            Register(0),
            Register(0),
            0,
            offset as i32,
        )
    }

    pub(super) fn load_map(&mut self, destination: Register, map: &OwnedFd) -> &mut Self {
        self.emit(
            BPF_LD | BPF_IMM | DOUBLE_WORD,
            destination,
            MAP_DESCRIPTOR,
            0,
            map.as_raw_fd(),
        )
        .emit(0, Register(0), Register(0), 0, 0)
    }

    /// Compares the low 32 bits of a register.
    pub(super) fn jump(
        &mut self,
        test: u32,
        register: Register,
        value: impl Into<u32>,
        target: &mut Label,
    ) -> &mut Self {
        target.0.push(self.0.len());
        self.emit_with_operand(JUMP_32 | test, register, (value.into() as i32).into())
    }

    /// Compares all 64 bits of a register, as the verifier requires for pointers.
    pub(super) fn jump_on_pointer(
        &mut self,
        test: u32,
        register: Register,
        operand: impl Into<Operand>,
        target: &mut Label,
    ) -> &mut Self {
        target.0.push(self.0.len());
        self.emit_with_operand(BPF_JMP | test, register, operand.into())
    }

    /// Makes the jumps to `label` go to the next instruction.
    pub(super) fn define_label(&mut self, label: Label) -> &mut Self {
        for index in label.0 {
            self.0[index].offset = (self.0.len() - index - 1) as i16;
        }
        self
    }

    pub(super) fn call(&mut self, helper: i32) -> &mut Self {
        self.emit_with_operand(BPF_JMP | CALL, Register(0), helper.into())
    }

    /// Returns the value of register 0.
    pub(super) fn exit(&mut self) -> &mut Self {
        self.emit_with_operand(BPF_JMP | EXIT, Register(0), 0.into())
    }

    pub(super) fn exit_with(&mut self, value: i32) -> &mut Self {
        self.compute(MOVE, Register(0), value).exit()
    }
}
