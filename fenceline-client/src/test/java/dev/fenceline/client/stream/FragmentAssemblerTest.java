package dev.fenceline.client.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Fragments;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Fragment;
import dev.fenceline.protocol.wire.StreamPage;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FragmentAssemblerTest {
  private final FragmentAssembler assembler = new FragmentAssembler();
  private final BlockResults block =
      BlockResults.newBuilder()
          .setReceipt(ByteString.copyFromUtf8("receipt"))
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

  private Fragment.Builder createNextFragment() {
    return Fragments.createFragment(block.toByteArray(), assembler.getOffset()).toBuilder();
  }

  private StreamPage addFragment(Fragment.Builder fragment) {
    return assembler.addPage(StreamPage.newBuilder().setFragment(fragment).build());
  }
}
