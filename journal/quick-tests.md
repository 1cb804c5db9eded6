# Quick tests
