# Draws the plot of performance.md. Run it from this directory: gnuplot plots.gnuplot
set datafile separator ","
set terminal pngcairo size 1000,640 font "sans,11"
set output "../images/scale-run.png"
set multiplot layout 2,1
set grid
set key top left
set lmargin 11
set xrange [0:1020]
set yrange [0:64000]
set ylabel "decisions/s"
steps = "280 520 550 580 590 630 710 740 770 780"
names = "faults ledger_host site no_quorum burst"
do for [i = 1:5] {
  from = word(steps, 2 * i - 1) + 0
  to = word(steps, 2 * i) + 0
  set object i rect from from, graph 0 to to, graph 1 fc "#fdebd0" fs solid noborder behind
  set label i word(names, i) at (from + to) / 2, graph 0.05 rotate font "sans,9" noenhanced
}
plot "scale-run.csv" skip 1 using 1:3 with lines lc "#2471a3" title "committed", \
  "" skip 1 using 1:6 with lines lc "#c0392b" title "refused or unknown"
unset label
set xlabel "seconds (p99 is infinite in a second with over 1% refused or unknown)"
set ylabel "commit latency, ms"
set key top right
set logscale y
set yrange [10:10000]
plot "scale-run.csv" skip 1 using 1:5 with points pt 7 ps 0.4 lc "#c0392b" title "p99", \
  "" skip 1 using 1:4 with lines lc "#2471a3" title "p50"
unset multiplot
