// A throwaway model of one title under block-by-block multicast, with a local rule (mode 0) or
// regional grouping (mode 1). Arguments: viewers, stream worth, mode, weight.
#include <bits/stdc++.h>
using namespace std;
mt19937_64 g(1);
double U() { return (g() >> 11) * 0x1p-53; }
double X(double m) { return -m * log1p(-U()); }
const int L = 3600, K = 16;
int B = 21;
const double T = 2;
struct V {
  int node, pos, st = 0, wait = 0, to = 0;
  double quit;
  bitset<L + 64> has;
  int cnt = 0;
};
int main(int c, char** a) {
  int N = atoi(a[1]);
  double W = atof(a[2]) / T;
  int mode = atoi(a[3]);
  double kk = atof(a[4]);
  double R = min(W, sqrt(kk * L * W / N));
  int steps = max(6000, 6000000 / N / (N > 200 ? 2 : 4));
  vector<V> v(N);
  for (int i = 0; i < N; i++) {
    v[i].node = g() % K;
    v[i].pos = g() % L;
    v[i].quit = 1e18;
  }
  vector<vector<int>> keep(K, vector<int>(L, -1));  // hold until this step
  vector<vector<int>> held(K);
  double sends = 0, mem = 0, play = 0;
  int n = 0, warm = steps / 3;
  auto dist = [&](V& x, int b) { return b - x.pos + (x.st ? 45 : 0) * 0.5; };
  for (int t = 0; t < steps; t++) {
    int s = 0;
    for (auto& x : v) {
      if (x.st) {
        if (--x.wait <= 0) {
          x.st = 0;
          x.pos = x.to;
        }
      } else {
        x.pos++;
        if (U() < 6 * T / 3600) {
          double u = U();
          auto go = [&](double d) { return (int)clamp(x.pos + lround(d / T), 0L, (long)L); };
          if (u < .35) {
            x.st = 1;
            x.wait = lround(X(90) / T);
            x.to = x.pos;
          } else if (u < .55) {
            double d = X(15);
            x.st = 2;
            x.wait = lround(d / T);
            x.to = go(8 * d);
          } else if (u < .7) {
            double d = X(8);
            x.st = 2;
            x.wait = lround(d / T);
            x.to = go(-8 * d);
          } else if (u < .9)
            x.pos = go(-5 - 25 * U());
          else
            x.pos = g() % L;
        }
      }
      if (x.pos >= L - 1 || t > x.quit) {
        x.pos = 0;
        x.st = 0;
        x.has.reset();
        x.cnt = 0;
        x.node = g() % K;
        x.quit = U() < .3 ? t + X(600) / T : 1e18;
      }
    }
    vector<V*> o;
    for (auto& x : v) o.push_back(&x);
    sort(o.begin(), o.end(), [](V* p, V* q) { return p->pos > q->pos; });
    vector<vector<V*>> loc(K);
    for (auto p : o) loc[p->node].push_back(p);
    auto give = [&](V& x, int b) {
      if (x.has[b]) return;
      x.has[b] = 1;
      if (++x.cnt > B + 1) {
        int f = x.has._Find_first();
        if (f >= x.pos) {
          f = L;
          while (!x.has[f]) f--;
        }
        x.has[f] = 0;
        x.cnt--;
      }
    };
    auto behind = [&](vector<V*>& l, int b) {
      return partition_point(l.begin(), l.end(), [&](V* p) { return p->pos > b; });
    };
    for (auto p : o) {
      if (p->st) continue;
      for (int b = p->pos; b <= p->pos + 1 && b < L; b++) {
        if (p->has[b]) continue;
        if (keep[p->node][b] >= 0) {
          give(*p, b);
          continue;
        }
        s++;
        vector<pair<double, int>> q;
        for (auto it = behind(o, b);
             it != o.end() && b - (*it)->pos < (mode ? 4 * W : B + R) && q.size() < 60; ++it) {
          V& x = **it;
          if (x.has[b]) continue;
          if (b - x.pos <= B) {
            give(x, b);
            continue;
          }
          if (keep[x.node][b] < 0) q.push_back({dist(x, b) - 1, x.node});
        }
        auto hold = [&](int nd, double d) {
          if (keep[nd][b] < 0) held[nd].push_back(b);
          keep[nd][b] = max(keep[nd][b], t + (int)d);
        };
        if (mode == 0) {
          for (auto [d, nd] : q)
            if (d - (B - 1) <= R) hold(nd, 0);
        } else {
          sort(q.begin(), q.end());
          int m = q.size();
          vector<double> best(m + 1, 0);
          int cutat = 0;
          for (int i = m - 1; i >= -1; i--) {
            double d0 = i < 0 ? 0 : q[i].first, last[K] = {}, mm = 0, bb = i < 0 ? best[0] : 1e18;
            int cu = 0;
            for (int j = max(i, 0); j < m && mm < 5 * W; j++) {
              double d = max(0., q[j].first - d0 - (B - 1));
              mm += d - last[q[j].second];
              last[q[j].second] = d;
              double cc = (i >= 0) + kk * mm / W + best[j + 1];
              if (cc < bb) {
                bb = cc;
                cu = j + 1;
              }
            }
            if (i >= 0)
              best[i] = bb;
            else
              cutat = cu;
          }
          for (int j = 0; j < cutat; j++) hold(q[j].second, q[j].first - B + 1);
        }
      }
    }
    double m = 0;
    for (int nd = 0; nd < K; nd++) {
      auto& h = held[nd];
      erase_if(h, [&](int b) {
        double d = 1e9;
        bool gave = false;
        for (auto it = behind(loc[nd], b); it != loc[nd].end(); ++it) {
          V& x = **it;
          if (x.has[b]) continue;
          if (b - x.pos <= B) {
            give(x, b);
            gave = true;
            continue;
          }
          d = dist(x, b) - B;
          break;
        }
        bool k = mode ? (gave ? d <= keep[nd][b] - t + R * .3 : d <= W * 1.5)
                      : d <= (gave ? R : 1.5 * R + 23);
        if (!k) keep[nd][b] = -1;
        return !k;
      });
      m += h.size();
    }
    if (t >= warm) {
      n++;
      sends += s;
      mem += m;
    }
  }
  printf("N %d mode %d k %.1f streams/N %.4f mem/N %.1f cost/N %.4f\n", N, mode, kk, sends / n / N,
         mem * T / n / N, (sends + mem / W) / n / N);
}
