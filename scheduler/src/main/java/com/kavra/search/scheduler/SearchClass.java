package com.kavra.search.scheduler;

/** The scheduling class of a search, chosen from its estimated cost. */
public enum SearchClass {
  /** Runs ahead of all other searches, and is demoted if it overruns. */
  SIMPLE,

  /** Runs on the CPU time that simple searches leave, with a guaranteed minimum share. */
  EXPENSIVE
}
