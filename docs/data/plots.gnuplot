# Draws the plots of performance.md. Run it from this directory: gnuplot plots.gnuplot
set datafile separator ","
set terminal pngcairo size 1000,420 font "sans,11"
set grid
set key top left

set output "../images/latency-against-load.png"
set xlabel "offered decisions/s"
set ylabel "commit latency, ms"
set logscale y
set yrange [5:2000]
select_value(version, field) = strcol(1) eq version && $2 == 14 ? column(field) : NaN
plot "latency-against-load.csv" skip 1 using 4:(select_value("baseline", 7)) with points pt 6 lc "gray50" title "baseline, p99 of the worst second", \
  "" skip 1 using 4:(select_value("32dd759", 7)) with points pt 7 lc "#c0392b" title "current, p99 of the worst second", \
  "" skip 1 using 4:(select_value("32dd759", 6)) with points pt 7 lc "#2471a3" title "current, p50", \
  100 dt 2 lc "black" title "100 ms"

set terminal pngcairo size 1000,620 font "sans,11"
set output "../images/hundred-machines.png"
set multiplot layout 2,1
set lmargin 11
set xrange [0:630]
unset xlabel
unset logscale y
set yrange [0:7500]
set ylabel "decisions/s"
times = "212 225 274 285 334 345 400 405 459 465 530 585"
names = "liars kill power pause partition kill wipe pause power kill no-quorum burst"
do for [i = 1:words(times)] {
  set arrow i from word(times, i), graph 0 to word(times, i), graph 1 nohead dt 3 lc "gray40"
  set label i word(names, i) at word(times, i) + (i % 2 ? -5 : 5), graph 0.97 right rotate font "sans,9"
}
plot "hundred-machines.csv" skip 1 using 1:2 with lines lc "gray50" title "offered", "" skip 1 using 1:3 with lines lc "#2471a3" title "committed"
unset label
set xlabel "seconds"
set ylabel "commit latency, ms"
set logscale y
set yrange [10:100000]
plot "hundred-machines.csv" skip 1 using 1:5 with lines lc "#c0392b" title "p99", "" skip 1 using 1:4 with lines lc "#2471a3" title "p50"
unset multiplot
