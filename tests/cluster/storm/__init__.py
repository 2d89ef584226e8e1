"""Overlapping faults under load, and a second judge of what clients were told. test_storm.py puts them together."""
