package io.headwater.simulation.sites;

/**
 * A known fault whose rules are checked only if {@code HEADWATER_STRICT} lists its number. The fix
 * of a fault deletes its constant.
 */
enum OpenFault {
  EMPTY_SINK_ANSWERS(1),
  EMPTY_SOURCE_ANSWERS(2);

  private final boolean checked;

  OpenFault(int number) {
    checked = System.getenv().getOrDefault("HEADWATER_STRICT", "").contains(String.valueOf(number));
  }

  boolean isChecked() {
    return checked;
  }
}
