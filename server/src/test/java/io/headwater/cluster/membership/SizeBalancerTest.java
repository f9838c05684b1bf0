package io.headwater.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.Placement;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.config.Address;
import io.headwater.config.Addresses;
import io.headwater.runtime.SystemClock;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites of eight disjoint sets of five nodes, with 256 partitions. */
class SizeBalancerTest {
  private static final int MEMBER_COUNT = 40;
  private static final double PARTITION_BYTES = 20e9;

  private final SizeBalancer balancer = new SizeBalancer(new SystemClock());
  private final SiteLayout layout = createLayout();

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 30})
  void nodesOfALargePartitionGiveUpOtherReplicasOnce(int factor) {
    double[] sizes = createSizes(PARTITION_BYTES, factor);
    assertThat(computeImbalance(layout, sizes)).isGreaterThan(1.2);

    assertThat(balancer.sampleSizes(layout, sizes)).as("the first sample").isNull();
    SiteLayout planned = layout.withPartitionSizes(balancer.sampleSizes(layout, sizes));

    System.out.printf(
        "factor=%d imbalance=%.2f to %.2f moves=%d sets=%d%n",
        factor,
        computeImbalance(layout, sizes),
        computeImbalance(planned, sizes),
        planned.countRemainingMoves(),
        planned.plan().stream().map(Set::copyOf).distinct().count());
    assertThat(computeImbalance(planned, sizes)).isLessThan(1.15);
    assertThat(planned.countRemainingMoves()).isLessThanOrEqualTo(5 * factor);
    assertThat(balancer.sampleSizes(createLayout(planned.members(), planned.plan()), sizes))
        .isNull();
  }

  @Test
  void smallOrGrowingDataMovesNothing() {
    for (double bytes : new double[] {1e6, 1e6, 10e9, 12e9, 14e9}) {
      assertThat(balancer.sampleSizes(layout, createSizes(bytes, 20))).isNull();
    }
  }

  private static double[] createSizes(double bytes, int firstFactor) {
    double[] sizes = new double[256];
    Arrays.fill(sizes, bytes);
    sizes[0] *= firstFactor;
    return sizes;
  }

  private static double computeImbalance(SiteLayout layout, double[] sizes) {
    double[] nodeBytes = new double[MEMBER_COUNT];
    for (int partition = 0; partition < sizes.length; partition++) {
      for (int nodeId : layout.plan().get(partition)) {
        nodeBytes[nodeId] += sizes[partition];
      }
    }
    var statistics = Arrays.stream(nodeBytes).summaryStatistics();
    return statistics.getMax() / statistics.getAverage();
  }

  private static SiteLayout createLayout() {
    var address = new Address("node", 1);
    var addresses = new Addresses(address, address, address, address);
    return createLayout(
        IntStream.range(0, MEMBER_COUNT)
            .mapToObj(
                id ->
                    new Member(
                        id, "node-" + id, "", addresses, Member.State.ACTIVE, Member.NO_NODE))
            .toList(),
        IntStream.range(0, 256)
            .mapToObj(
                index ->
                    IntStream.range(0, 5)
                        .mapToObj(offset -> index / 32 * 5 + (index + offset) % 5)
                        .toList())
            .toList());
  }

  private static SiteLayout createLayout(List<Member> members, List<List<Integer>> replicas) {
    return new SiteLayout(
        members,
        List.of(),
        new Placement(replicas, List.of()),
        replicas,
        null,
        null,
        List.of(),
        List.of());
  }
}
