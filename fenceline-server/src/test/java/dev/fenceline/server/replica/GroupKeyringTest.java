package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.crypto.Keyring;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupKeyringTest {
  private static final Principal COORDINATOR = Principal.ofCoordinator(1);

  private ClusterDirectory directory;
  private GroupKeyring keyring;

  @BeforeEach
  void createKeyring(@TempDir Path root) throws IOException {
    directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 2, 1, 15_900), Map.of())
            .writeTo(root.resolve("cluster"));
    keyring = new GroupKeyring(directory.loadKeyring(Principal.ofReplica(0, 0)));
  }

  @Test
  void rejectsARemovedMemberThatWasInTheFileAtTheStart() {
    Map<Principal, ByteString> memberKeys =
        GroupConfigs.getMemberKeys(GroupConfigs.createConfig(directory.getConfig(), 0));
    memberKeys.remove(COORDINATOR);

    keyring.setMemberKeys(memberKeys);

    assertThat(acceptsSignatureOf(COORDINATOR)).isFalse();
    assertThat(acceptsSignatureOf(Principal.ofCoordinator(0))).isTrue();
    assertThat(acceptsSignatureOf(Principal.ofReplica(0, 1))).isTrue();
  }

  @Test
  void usesTheFileUnderAConfigurationWithoutKeys() {
    keyring.setMemberKeys(Map.of());

    assertThat(acceptsSignatureOf(COORDINATOR)).isTrue();
  }

  private boolean acceptsSignatureOf(Principal signer) {
    ByteString message = ByteString.copyFromUtf8("batch digest");
    ByteString signature = directory.loadKeyring(signer).sign(Keyring.Domain.BATCH, message);
    return keyring.verify(signer, Keyring.Domain.BATCH, message, signature);
  }
}
