package com.kavra.search.cluster.planner;

/**
 * How much of one resource a layout must provide.
 *
 * @param groupCount how many groups of nodes the demand would fill completely
 */
public record ResourceDemand(String resourceName, double groupCount) {
  public ResourceDemand selectLarger(ResourceDemand other) {
    return other.groupCount > groupCount ? other : this;
  }

  public boolean fitsOneGroup() {
    return groupCount <= LayoutPolicy.MAX_FILL;
  }

  /** Returns the fewest groups that the demand fills to at most {@code maxShare}. */
  int computeGroupCount(double maxShare) {
    return (int) Math.ceil(groupCount / maxShare);
  }
}
