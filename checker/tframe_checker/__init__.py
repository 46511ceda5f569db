"""Checks the promises of tframe from outside, sharing no code with the transport."""
