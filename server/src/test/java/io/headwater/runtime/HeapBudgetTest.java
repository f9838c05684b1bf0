package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  private final HeapBudget budget = new HeapBudget(100, 10);
  private final HeapBudget.Account first = budget.openAccount();
  private final HeapBudget.Account second = budget.openAccount();
  private final HeapBudget.Account third = budget.openAccount();
  private final List<String> grants = new ArrayList<>();

  @Test
  void grantsARequestAboveThePoolAloneAndInOrder() {
    first.chargeBytes(50);
    assertThat(second.tryReserve(500, () -> grants.add("second"))).isFalse();
    assertThat(third.tryReserve(20, () -> grants.add("third"))).isFalse();

    first.releaseBytes(40);
    assertThat(grants).containsExactly("second");
    assertThat(second.tryReserve(500, () -> grants.add("again"))).isTrue();

    second.cancelReservation();
    assertThat(grants).containsExactly("second", "third");
  }

  @Test
  void accountsThatOvertakeByTheirShareCannotStarveARequest() {
    first.chargeBytes(50);
    assertThat(second.tryReserve(500, () -> grants.add("second"))).isFalse();
    assertThat(third.tryReserve(10, () -> grants.add("third"))).isTrue();
    third.chargeBytes(200);
    third.cancelReservation();
    assertThat(third.tryReserve(10, () -> grants.add("third"))).isFalse();

    first.releaseBytes(50);
    assertThat(grants).containsExactly("second");

    second.cancelReservation();
    assertThat(grants).containsExactly("second", "third");
    assertThat(first.tryCharge(20)).isFalse();
  }

  @Test
  void keepsEachShareAvailableWhileThePoolIsFull() {
    first.chargeBytes(500);

    assertThat(second.tryCharge(10)).isTrue();
    assertThat(second.tryReserve(5, () -> grants.add("second"))).isFalse();
    second.releaseBytes(5);
    assertThat(grants).containsExactly("second");
  }

  @Test
  void closedAccountHoldsNothingAndBlocksNobody() {
    first.chargeBytes(500);
    assertThat(second.tryReserve(500, () -> grants.add("second"))).isFalse();

    second.closeAccount();
    first.closeAccount();
    first.chargeBytes(500);

    assertThat(third.tryCharge(500)).isTrue();
    assertThat(grants).isEmpty();
  }
}
