package io.headwater.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DescriptorBudgetTest {
  @Test
  void fitsTheDefaultPartitionsAndConnectionsInALimitOf20000() {
    var budget = new DescriptorBudget(20_000);
    assertThat(budget.getStoreCount()).isGreaterThanOrEqualTo(256 * 20);
    assertThat(budget.getClientConnectionCount()).isGreaterThanOrEqualTo(10_000 + 256);
  }

  @ParameterizedTest
  @ValueSource(ints = {480, 5120, 5140, 20_480})
  void computesTheLowestSufficientLimit(int storeCount) {
    int limit = (int) DescriptorBudget.computeRequiredLimit(storeCount);
    assertThat(new DescriptorBudget(limit).getStoreCount()).isEqualTo(storeCount);
    assertThat(new DescriptorBudget(limit - 1).getStoreCount()).isLessThan(storeCount);
  }
}
