#!/usr/bin/env python3
"""As full-room-scores-only-errors.py, but the seats without room confirm only the right verdicts, and others find the errors.

control: the same without the flood. Right: the seat keeps a credibility of 1.
"""
import importlib, sys
sys.dont_write_bytecode = True
from rig import run

run(lambda: importlib.import_module("full-room-scores-only-errors").main(apart=True))
