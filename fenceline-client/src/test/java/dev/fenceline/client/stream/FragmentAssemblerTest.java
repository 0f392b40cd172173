package dev.fenceline.client.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Fragments;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Fragment;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.StreamPage;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FragmentAssemblerTest {
  private final FragmentAssembler assembler = new FragmentAssembler();
  private final BlockResults block =
      BlockResults.newBuilder()
          .setReceipt(Receipt.newBuilder().setSequence(1).build().toByteString())
          .addAllResults(
              IntStream.range(0, 100)
                  .mapToObj(index -> ByteString.copyFromUtf8(("result-" + index).repeat(6000)))
                  .toList())
          .build();

  @Test
  void joinsTheFragmentsOfABlock() {
    assertThat(addFragment(createNextFragment())).isNull();
    assertThat(addFragment(createNextFragment())).isNull();
    assertThat(addFragment(createNextFragment()))
        .isEqualTo(StreamPage.newBuilder().addBlocks(block).build());
    assertThat(assembler.getOffset()).isZero();
  }

  @Test
  void refusesARepeatedShortOrOversizedFragmentAndStartsAgain() {
    List<UnaryOperator<Fragment.Builder>> faults =
        List.of(
            fragment -> fragment.setOffset(0),
            fragment -> fragment.setData(fragment.getData().substring(1)),
            fragment -> fragment.setTotalBytes(Limits.MAX_ASSEMBLED_BYTES + 1),
            fragment -> fragment.setTotalBytes(Integer.MIN_VALUE));
    for (UnaryOperator<Fragment.Builder> fault : faults) {
      addFragment(createNextFragment());
      assertThatIllegalArgumentException()
          .isThrownBy(() -> addFragment(fault.apply(createNextFragment())));
      assertThat(assembler.getOffset()).isZero();
    }
  }

  @Test
  void refusesAPageWithoutAFragmentInsideABlock() {
    addFragment(createNextFragment());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> assembler.addPage(StreamPage.newBuilder().addBlocks(block).build()));
  }

  @Test
  void refusesUnknownFieldsAndExcessResultsBeforeParsingThem() {
    for (ByteString field : List.of(ByteString.fromHex("1a00"), ByteString.fromHex("1200"))) {
      byte[] bytes = ByteString.copyFrom(Collections.nCopies(300_000, field)).toByteArray();
      assertThatIllegalArgumentException()
          .isThrownBy(() -> addFragment(Fragments.createFragment(bytes, 0).toBuilder()));
    }
  }

  private Fragment.Builder createNextFragment() {
    return Fragments.createFragment(block.toByteArray(), assembler.getOffset()).toBuilder();
  }

  private StreamPage addFragment(Fragment.Builder fragment) {
    return assembler.addPage(StreamPage.newBuilder().setFragment(fragment).build());
  }
}
