package com.kavra.search.acceptance.faults.check;

/** A broken promise, with the operations that prove it. */
public record Violation(String checkerName, String description) {}
