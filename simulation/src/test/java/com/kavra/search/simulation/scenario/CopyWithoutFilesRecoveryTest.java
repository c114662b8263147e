package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.fault.DiskImage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that has the entry of an import without its files replaces no copy that may have them. */
final class CopyWithoutFilesRecoveryTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  /** The new copy is a search replica with 3 voters, and a joiner with 4. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void longerLogIsCombinedWithTheFilesOfARestartedVoter(int maxVoterCount) {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    fixture.restartVoterBehindCopyWithoutFiles(maxVoterCount);
    NodeClient client = fixture.getClient();

    client.runRecovery();

    assertThat(client.countDocuments(INDEX)).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void unreadableVotersAreKept(int maxVoterCount) {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    List<DiskImage> intactVotes = fixture.damageVotersBesideCopyWithoutFiles(maxVoterCount);
    NodeClient client = fixture.getClient();

    client.runRecovery();
    assertThat(client.awaitStatus(client.startSearch(INDEX))).isEqualTo(503);
    intactVotes.forEach(DiskImage::restore);
    client.runRecovery();

    assertThat(client.countDocuments(INDEX)).isEqualTo(20);
  }
}
