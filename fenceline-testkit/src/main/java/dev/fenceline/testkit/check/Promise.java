package dev.fenceline.testkit.check;

/** The promises that a check covers. */
public enum Promise {
  P1("one outcome for each decision, applied in all of its groups"),
  P2("every certified outcome is kept and delivered"),
  P3("no effect of an uncommitted branch is seen, and none is delivered twice"),
  P4("each resource has its commits in order, and each is feasible there"),
  P5("no outcome is reported or recorded without a cause"),
  P6("no conflicting certificates");

  private final String description;

  Promise(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
