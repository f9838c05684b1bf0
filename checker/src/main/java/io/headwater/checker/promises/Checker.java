package io.headwater.checker.promises;

/** Checks one promise. The class name is the checker's name in the report. */
interface Checker {
  void checkHistory(IndexedHistory history, Findings findings);
}
