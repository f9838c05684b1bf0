package io.headwater.replication.state;

import static io.headwater.replication.state.UnresolvedWrite.Kind.CONFLICT;
import static io.headwater.replication.state.UnresolvedWrite.Kind.LOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;
import io.headwater.replication.state.ExportProgress.DivergedGroup;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IncidentsTest {
  @Test
  void encodingKeepsEveryField() {
    for (int seed = 0; seed < 200; seed++) {
      Incidents incidents = createIncidents(new SplittableRandom(seed));

      assertThat(copyByEncoding(incidents))
          .as("seed=%d", seed)
          .usingRecursiveComparison()
          .isEqualTo(incidents);
    }
  }

  @Test
  void commandCountsAddUpAcrossLeadersAndStartAgainWithTheNextCommand() {
    var first = new Incidents();
    first.upgradeEpoch = 2;
    first.getOrCreateIncident(LOST, 1).writeCount = 10;
    first.getOrCreateIncident(LOST, 2).writeCount = 10;
    first.getOrCreateIncident(CONFLICT, 1).writeCount = 3;
    first.subtractWrites(7, LOST, 1, 4, 1);

    Incidents second = copyByEncoding(first);
    second.subtractWrites(7, LOST, 2, 5, 0);
    second.subtractWrites(7, CONFLICT, 1, 3, 0);

    assertThat(second.getCommandCounts(7)).isEqualTo(new CommandCounts(7, 8, 3, 1, 3));
    second.subtractWrites(8, LOST, 2, 1, 0);
    assertThat(second.getCommandCounts(8)).isEqualTo(new CommandCounts(8, 1, 0, 0, 0));
    assertThat(second.countAllWrites()).isEqualTo(10);
  }

  private static Incidents copyByEncoding(Incidents incidents) {
    var writer = new ByteWriter();
    incidents.writeTo(writer);
    var reader = new ByteReader(writer.toByteArray());
    Incidents copy = Incidents.readFrom(reader, ReplicationState.FORMAT_VERSION);
    assertThat(reader.getRemaining()).isZero();
    return copy;
  }

  private static Incidents createIncidents(SplittableRandom random) {
    var incidents = new Incidents();
    for (int epoch = random.nextInt(4); epoch > 0; epoch--) {
      Incident incident =
          incidents.getOrCreateIncident(random.nextBoolean() ? LOST : CONFLICT, epoch);
      incident.writeCount = random.nextLong(2, 1L << 40);
      incident.grouping = pickGrouping(random);
      incident.checked = random.nextBoolean();
      incident.hasQuarantinedKeys = random.nextBoolean();
      incident.dependsOnForeignChanges = random.nextBoolean();
      incident.fork = random.nextBoolean() ? createVersion(random) : null;
      incidents.subtractWrites(random.nextLong(), incident.kind, epoch, 1, random.nextInt(2));
    }
    incidents.currentEpoch = random.nextLong(1L << 50);
    incidents.upgradeEpoch = random.nextLong(1L << 50);
    if (random.nextBoolean()) {
      var group =
          new DivergedGroup(createVersion(random), createVersion(random), pickGrouping(random));
      var other = new DivergedGroup(createVersion(random), Version.ZERO, pickGrouping(random));
      List<DivergedGroup> choices = Arrays.asList(group, other, null);
      incidents.export = new ExportProgress(_ -> choices.get(random.nextInt(choices.size())));
    }
    return incidents;
  }

  private static Incident.Grouping pickGrouping(SplittableRandom random) {
    return List.of(Incident.Grouping.values())
        .get(random.nextInt(Incident.Grouping.values().length));
  }

  private static Version createVersion(SplittableRandom random) {
    return new Version(random.nextLong(1L << 50), random.nextLong(1L << 50));
  }
}
